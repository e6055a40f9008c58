# Both copies of a migrating VM stayed paused

- **Found by** the independent migration and leads testers, all models.
- **Symptom.** After the death of the target's agent or a disk error, neither a repeat nor `--roll-back` helped. A stalled socket paused the guest for 5 s.
- **Cause.** Any failed handoff was followed by a cutover, which rules out the rollback. `io-error` migrates with the VM, and was read as a sign that the target had run. The release had no timeout of its own.
- **Fix.** A cutover needs a sign of life from the target's agent. The tag, not the run state, says whether the target has run. After 500 ms the cutover races the handoff, which still wins in a store outage.
- **Tests.** `vm_returns_to_its_source_if_the_target_has_a_disk_error_or_no_agent`, `store_cuts_over_while_the_release_is_stalled`.
- **Cases.** `cutover_to_dead_target_agent`, `disk_error_during_copy_blocks_rollback`, `stalled_source_socket_pauses_vm`.
- **Cost.** One more request to the agent after a failed handoff.
