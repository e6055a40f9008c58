# A repeated release was refused although it had taken effect

- **Found by** the developer of repeatable releases, a model, by reading.
- **Symptom.** If the source's agent restarted before it saw the cutover, the repeat got 409 and exit code 4, which says that nothing changed.
- **Cause.** A new session's view lacks the VM after a cutover, and also after an abort and a move. The local API needs no store, so it cannot answer with success.
- **Fix.** A host whose session is later than the epoch, and that lacks the VM, answers `outcome-unknown` with `"state": "unknown"`, unless its saved table shows no release. The exit code is 6.
- **Tests.** Simulation `repeated_release_has_an_unknown_outcome_*`, with both decisions; cli `repeated_release_is_not_refused_after_a_restart_before_the_cutover`.
- **Cost.** A release for a wrong VM or host can get that answer too.

An independent tester of this fix, a model, found two gaps. An agent that was stopping still refused a release that had taken effect (`stopping_source_refuses_completed_release`). One without a session answered
"unknown" although its table showed no release, which was a regression (`first_release_is_unknown_without_session`). Both now read the table's label. Test: `source_without_its_vms_refuses_a_release_only_if_its_table_shows_none`.
A VM that never had a connection has no saved table, so its answer stays unknown. The tester's case had such a VM, and the fix's author made it open a connection first.
