# Reconcile used the wrong history after two restores

- **Found by** the independent operator tester and the tester of leads, both models.
- **Symptom.** Reconcile reverted the newer backup to the older one, or listed nothing after one backup was restored twice.
- **Cause.** Agents reported only the history in between, whose restored records look newer than any backup.
- **Fix.** Agents report each of their last histories, and the store keeps its last three sources. A history that was no source contributes only what was written in it.
  Its differences are blocked, and so are those of each history that a later one followed: an answer in the later one may be lost too.
  An agent whose old session continues reports nothing, in place of an earlier session's view.
- **Tests.** `mistaken_restore_of_an_older_backup_does_not_revert_the_newer_one`, `second_restore_lists_the_lost_writes_of_both_histories`, `second_restore_of_one_backup_hides_no_lost_write_and_undoes_no_answer`.
- **Cases.** `reconcile_after_second_restore_deletes_vms`, `repeated_restore_hides_lost_vms`.
- **Cost.** The operator confirms each difference. A VM that only the newer backup has is listed as blocked. An agent keeps four views instead of two.
