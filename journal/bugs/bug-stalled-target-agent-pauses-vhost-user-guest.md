# A stalled target kept the guest paused without a timeout

- **Found by** the independent clients tester, a model.
- **Symptom.** With the target's agent stopped, the source stayed in `finish-migrate`, and `vm migrate` never returned.
- **Cause.** The target QEMU blocked on its vhost-user socket, the source waited on the return path, and the driver polled without a deadline.
- **Fix.** The driver cancels the copy once the source has been in `finish-migrate` for 20 s without a change of its transferred bytes. `pre-switchover` does not count.
- **Tests.** `copy_that_stalls_while_the_guest_is_paused_is_cancelled`, `only_a_final_phase_without_progress_is_a_stall`.
- **Case.** `stalled_target_agent_pauses_vhost_user_guest`.
- **Cost.** A target that needs over 20 s to load the VM after the last byte is rolled back. The command returns about a minute after the guest has resumed, because it first tries to quit the stalled target.

**Still open** (an independent tester of this fix, a model; no attempt). A source QEMU that is blocked in a write answers no command, so the timeout cannot cancel its copy (`stalled_final_phase_blocks_monitor`).
QMP's out-of-band `yank` resumed the guest by hand. The fix also rolls back a healthy copy whose socket buffer needs over 20 s to drain (`slow_link_counts_as_stall`); it stays, because the guest is paused for all that time. Both are expected to fail.
