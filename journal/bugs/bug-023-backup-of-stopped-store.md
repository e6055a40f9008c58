# The backup of a stopped store replaced the good one

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** After the disks had lost writes, the periodic `cluster backup` exited with 0, and overwrote the only copy of those writes.
- **Cause.** Everything under `/v1/cluster` was exempt from a suspension.
- **Fix.** The backup waits during every suspension, and is refused after a stop. That includes a restored store, whose source may be older than the file.
- **Test.** `a_majority_with_empty_disks_stops_the_store_and_not_the_traffic`.
- **Case.** `backup_of_stopped_store_replaces_good_backup`.
- **Cost.** A suspended store cannot be backed up. Its data directory is still a source for a new history.
