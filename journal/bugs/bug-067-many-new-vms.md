# Loading many VMs onto one host expired its lease

- **Found by** the independent stress tester, a model.
- **Symptom.** Two bulk loads of 10,000 VMs dropped a neighbor's traffic for over 15 s.
- **Cause.** Creating a table scanned all VMs, on the thread that renews the lease. Removing a VM scanned the users of all dependencies.
- **Fix.** The first scan went away with the new handling of [table files](bug-103-second-restart-loses-connections.md), and the second with
  [bug 57](bug-057-edits-beside-many-sets.md).
- **Tests.** `creating_the_tables_of_new_vms_lists_no_other_vms` runs a whole agent, and counts the statuses that it lists. Case: `many_new_vms_expire_host_lease`.
- **Cost.** None. An effect that changes a VM still visits each table record of the host once.
