# An upgrade after a rollback restored outdated connection tables

- **Found by** the independent tester of the migration and takeover fixes, a model.
- **Symptom.** After 0.3, 0.2 and 0.3 again in one boot, the connections of 0.2 were lost, and those from before the rollback returned.
- **Cause.** Release 0.2 leaves the tables of a stop of 0.3 in place, and nothing showed their age.
- **Fix.** A stop saves a copy of the lock file with its tables. Every agent of either release changes that file, so a start or takeover that finds it changed removes the saved tables. Ranking the files of 0.2 first would miss its crashes, and VMs without connections. The first version let the end of the session change the file after the copy, which three existing tests caught.
- **Test.** `tables_of_a_stop_are_not_restored_after_a_later_session`.
- **Case.** `stale_saved_table_replaces_current_table`.
- **Cost.** One small file for each stop.
