# A repeated release was refused although it had taken effect

- **Found by** the developer of repeatable releases, a model, by reading.
- **Symptom.** If the source's agent restarted before it saw the cutover, the repeat got 409 and exit code 4, which says that nothing changed.
- **Cause.** A new session's view lacks the VM after a cutover, and also after an abort and a move. The local API needs no store, so it cannot answer with success.
- **Fix.** A host whose session is later than the epoch, and that lacks the VM, answers `outcome-unknown` with `"state": "unknown"`, unless its saved table shows no release. The exit code is 6.
- **Tests.** Simulation `repeated_release_has_an_unknown_outcome_*`, with both decisions; cli `repeated_release_is_not_refused_after_a_restart_before_the_cutover`.
- **Cost.** A release for a wrong VM or host can get that answer too.
