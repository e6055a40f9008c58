# A stale high-water mark admitted an old disk

- **Found by** an independent tester, a model.
- **Symptom.** The voters' directories were copied to another volume or machine. One voter later started on its former copy, and elected a lagging voter. An acknowledged revocation disappeared, and the store went on.
- **Cause.** The recovery on the copies resumed the same Raft ids, and the former copy still matched its own mark.
- **Fix.** A recovery raises a generation in every voter's mark, and a restarted node compares its own with a leader's or a majority's. A node also deletes its marks for other paths. [The design](../disk-proofs.md) has the rejected options.
- **Tests.** `a_former_disk_forms_no_majority_after_a_recovery_without_it`, `a_voter_that_keeps_running_records_the_recovery_of_the_others` and `a_return_of_every_voter_to_its_former_path_starts_an_era`.
- **Case.** `stale_mark_admits_old_disk`, also with `--other-machine` and `--every-voter`.
- **The first fix** left a voter at generation 0 if it was upgraded after a recovery and heard only a leader of 0.4. Its next restart voided its mark, which stopped the store if the third voter was down.
  An independent tester, a model, found that (`restart_after_upgrade_voids_current_mark`). A running voter now reads each other member's generation once.
- **What remains.** If a majority returns to old disks on machines that have kept their marks, and no other voter answers, no era starts. A relay or a witness still proves the loss. That is outside the assumption of Durability.
- **Cost.** A restarted voter runs Raft only after a leader or a majority has answered it. One new request between voters, and two fields in the mark.
