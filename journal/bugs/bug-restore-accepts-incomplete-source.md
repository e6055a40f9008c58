# `store init` accepted an incomplete directory or backup

- **Found by** an independent tester, a model. It found the backup's part by reading.
- **Symptom.** A copy of a voter's directory lacked its current log segment, or all of them. It counted toward the majority, and the new history lacked an acknowledged revocation. A backup without some of its records passed too.
- **Cause.** Only bytes that failed a checksum counted as damage. Nothing recorded how many records there were.
- **Fix.** The file `record-count` holds the number of the log's records. A directory without it must have consecutive segments, the last of which has room or an unused successor. Anything else needs `--accept-damaged-log`.
  From feature level 5, a backup or snapshot ends with the number of its records and a checksum of their checksums. [The design](../disk-proofs.md#options-for-a-stopped-nodes-directory) has the rejected options.
- **Tests.** `no_copy_that_lacks_a_record_is_complete`, `an_earlier_copy_of_the_last_segment_is_incomplete` and `a_backup_that_lacks_or_repeats_a_record_is_refused`.
- **Case.** `restore_accepts_directory_without_log`, also with `--empty` and `--no-log`.
- **What remains.** A backup of 0.4 or earlier has no count. Its truncation and its damaged bytes are detected, but not the removal of a whole record from its middle.
- **Cost.** One `pwrite` for each batch of the log, after its replies, and one `fdatasync` for each segment. 20 bytes in a snapshot.
