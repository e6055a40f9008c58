# After a cutover through the API and a store outage, no host forwarded

- **Found by** the independent known-bugs tester, a model.
- **Symptom.** The source had released the VM, and the target could not open below the source's rule version.
- **Cause.** Only the local release checked that the target had that version.
- **Fix.** The API holds a cutover back until the target has reported the VM's present version (up to four in a row), unless the source
  no longer forwards or the target has no session. **Not closed at first:** a change that commits between that report and the cutover. Comparing versions in the log would
  close it, but continuous edits of one policy could then block a migration for ever. That needs the source to send the missing rules with its handoff.
- **Tests.** `target_lags_until_it_has_reported_the_version_of_the_cutover`, `cutover_waits_for_a_target_that_lacks_the_newest_rules`.
- **Cases.** `api_cutover_closes_both_gates`.
- **Cost.** Such a cutover waits even with `wait=false`, and ends with 504 if the target does not catch up.

## A change just before the entry

- **Fix.** At feature level 3 the cutover's entry names the version that the target confirmed, and the log refuses it after any later change. The API waits for the new version and tries again, up to eight times.
- **Tests.** `cutover_at_an_outdated_version_leaves_the_gate_on_the_source`, a simulation, and cli `cutover_succeeds_while_the_rules_change_continuously`.
- **Cost.** A new command, and one refused entry for each change that wins the race.

## Continuous edits

- **Symptom.** The ninth entry compared nothing, because a VM whose rules change faster than one commit could otherwise never move. With a target 200 ms away and an edit every 10 ms, every cutover ended that way.
- **Fix.** At level 3 every attempt compares the version. After four refusals the leader holds back the writes that would change this VM's rules, until the cutover commits or the hold ends.
  A hold lasts 100 ms, and doubles up to 5 s. A write waits only for the holds that existed at its arrival, so cutovers cannot starve it either.
- **Tests.** api `continuous_edits_are_held_until_*`, store `write_waits_only_for_the_earlier_holds_*`, protocol `write_is_predicted_to_change_a_vm_*`.
  The simulation `host_forwards_in_an_outage_after_a_change_that_commits_just_before_the_cutover` had the unconditional entry as its script. It now makes eleven attempts under one idempotency key.
- **Cases.** `continuous_edits_close_both_gates`.
- **Cost.** Those writes, and every bulk load and fleet list, commit later by up to the target's latency. Their acknowledgement waited for that target already. Level 2 keeps the earlier rule until the upgrade is complete.
- **Rejected by reading.** A source that keeps a revoked gate open until the target catches up changes what a report's `received` proves. A release on the leader's request would take effect before a commit that can still be refused.
