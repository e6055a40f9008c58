# Followers that restarted during a restore barred every witness

- **Found by** an independent tester, a model.
- **Symptom.** Both followers restarted during their first snapshot transfer, or the voters rebooted before the witnesses had started. Every witness was refused until `cluster replace-witness`.
- **Cause.** A voter had no mark until it had caught up, so its restart began an era. A recovery admits no machine to a vacant slot, and a restore vacates all of them.
- **Fix.** A voter that is catching up has a mark with the log id that it must reach, and continues after a restart. A restore keeps the source's machine of each witness, which a recovery admits until another has registered.
- **Rejected.** Keeping the source's registrations: a restore on new machines would then need `replace-witness` for each.
- **Tests.** `followers_that_restart_before_their_first_snapshot_start_no_era` and `a_recovery_admits_the_machines_of_a_restores_source_to_vacant_slots`.
- **Case.** `follower_restart_in_restore_bars_witnesses`, also with `--power-loss`.
- **What remains.** After a power loss, a witness on a new machine that has never registered still needs `replace-witness`, as does any witness of a source below feature level 5.
- **Cost.** One field in the lease table. A witness's former machine must stay stopped once a restore has moved the witness, as after `replace-witness`.
