# Reconcile deleted a running VM after a disk loss

- **Found by** the independent operator tester, a model.
- **Symptom.** After `--from-data-directory`, reconcile deleted a migrated VM, omitted a quarantine and a revocation, and exited with 0.
- **Cause.** A write counted as lost only above the source's last revision, and the stopped log had used the lost revisions again.
- **Fix.** A restore keeps the source's history and lineage, and a host reports its position and every specification. If the source lacks that position, specifications are compared
  by content. A difference is applied only if its revision is beyond the end of the host's era, and the source served in no later era. Any other is blocked.
  An agent of 0.2, or a restore by 0.2, gives no position, so those differences are all blocked.
- **Rejected.** A threshold for each host alone: the source's uncommitted tail can hide writes below it.
- **Tests.** `revisions_that_a_later_era_reused_hide_no_lost_write`, `uncommitted_tail_of_the_source_hides_no_lost_write`, `lost_write_is_blocked_if_the_source_served_in_a_later_era`.
- **Case.** `reconcile_after_disk_loss_deletes_running_vm`.
- **Cost.** A new host query and snapshot record. A plan transfers every placed VM's specification. A restored history starts at feature level 3.
