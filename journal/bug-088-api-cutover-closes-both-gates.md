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
