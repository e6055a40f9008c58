# The tests of reconciliation raced with the proof of a lease

- **Found by** the full test run on a busy machine: `second_restore_of_one_backup_*` got exit code 1 instead of 0.
- **Cause.** Reconcile names a host unless the store has an activity record of that history, and the host's lease outlasted it by 200 ms and the duration of its query. The test could kill a store before its first record,
  and its lease of 1 s left about 400 ms for the rest. Naming the host is right in both cases. Which of the two occurred was not traced.
- **Change.** The tests that expect a proof wait for the record, and use the default lease of 5 s. Their assertions are unchanged.
