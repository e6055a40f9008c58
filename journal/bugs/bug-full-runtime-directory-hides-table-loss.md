# A table that a full runtime directory refused did not count as lost

**Found by** an independent tester of [the marker](bug-crash-of-empty-host-cuts-flows.md), a model. Without free inodes, on a host without other tables, it was a regression of that change.

**Symptom.** The runtime tmpfs was full when a table needed its file, and the agent then crashed. A revoked inbound UDP flow reopened as an outbound one, and a live one outlived its rule.

**Cause.** The table fell back to private memory and left no record. The next process took any file in the directory for proof that all tables were kept.

**Fix.** Only the marker `in-use` proves that. A table removes it before it uses private memory, which needs no space, and so does a failed write of a label or of a loss. A crash without the marker is a loss for every VM, also for one whose file is restored, because that file can be partial. The loss now lasts until the first view: one restored table used to end it for all other VMs.

**Tests.** `crash_counts_as_a_loss_only_if_a_file_of_a_table_could_not_be_written`, `cleared_loss_of_the_runtime_directory_does_not_return_after_a_crash`. Case: `full_runtime_directory_hides_table_loss`, also with `--later-revocation`, `--no-inodes`, `--other-vm` and `--partial-table`.

**Cost.** The marker returns only with the next start or reload. Until then, a crash gives every VM of the host the restrictions of a lost table, although their restored connections continue. The same happens once after the crash of a build without markers that has found or written `unsaved-tables`: an earlier build of 0.3, or 0.2 if it ran after a crash of 0.3.
