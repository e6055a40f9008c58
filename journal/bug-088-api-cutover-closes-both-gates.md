# After a cutover through the API and a store outage, no host forwarded

- **Found by** the independent known-bugs tester, a model.
- **Symptom.** The source had released the VM, and the target could not open below the source's rule version.
- **Cause.** Only the local release checked that the target had that version.
- **Fix.** The API holds a cutover back until the target has reported the VM's present version (up to four in a row), unless the source
  no longer forwards or the target has no session. **Not closed:** a change that commits between that report and the cutover. Comparing versions in the log would
  close it, but continuous edits of one policy could then block a migration for ever. That needs the source to send the missing rules with its handoff.
- **Tests.** `target_lags_until_it_has_reported_the_version_of_the_cutover`, `cutover_waits_for_a_target_that_lacks_the_newest_rules`.
  `host_forwards_in_an_outage_after_a_change_that_commits_just_before_the_cutover` shows what is left, and is expected to fail.
- **Cases.** `api_cutover_closes_both_gates`.
- **Cost.** Such a cutover waits even with `wait=false`, and ends with 504 if the target does not catch up.

## A change just before the entry

- **Fix.** At feature level 3 the cutover's entry names the version that the target confirmed, and the log refuses it after any later change. The API waits for the new version and tries again, up to eight times.
- **Tests.** `cutover_at_an_outdated_version_leaves_the_gate_on_the_source`, a simulation, and cli `cutover_succeeds_while_the_rules_change_continuously`.
- **Cost.** A new command, and one refused entry for each change that wins the race.
- **Still open.** The ninth entry compares nothing, because a VM whose rules change faster than one commit could otherwise never move. The expected failure above now stands for that entry.
