# A host that was outdated at one restore stayed outdated at the next

- **Found by:** the independent tester of the fixes to reconciliation, a model.
- **Symptom:** the host was named although it had kept its lease, and its lost quarantine was blocked. One clock step between two restores did that to every other host.
- **Cause:** a regression of [the fix for hosts without a lease](bug-reconcile-trusts-waited-out-host.md), which applied the outdated hosts of all histories to the differences of each.
- **Fix:** only a history's own leases block its differences. Hosts are named for the last source and the histories after it, so a repeated restore of one backup still names them.
- **Test:** `expired_lease_blocks_only_the_differences_of_its_history`, with up to four restores.
- **Cases:** `outdated_host_blocks_next_restore`, `clock_step_between_restores_blocks_reconcile`.
- **Cost:** if nobody reconciled between two restores, the host was not named for the first, until [a later fix](bug-reconcile-has-no-proof-of-the-stores-end.md).
