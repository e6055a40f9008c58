# A restarted host did not prove a loss

- **Found by** reading, and shown on real processes by the independent tester of known issues, a model.
- **Symptom.** After a power loss of the site, two voters returned with empty or old disks. The store served a revoked rule, although the host that had applied the revocation kept its disk.
- **Cause.** An agent kept its position only in memory.
- **Fix.** It writes the position to its data directory, and shows it to the leader before it asks for a session. A position of another history counts only from a host that the log lists,
  or during a restore, so that a machine from another cluster stops nothing.
- **Rejected.** Synchronizing before each report: a host's stalled disk would delay changes and cost its lease. So a host that loses power can forget its last second.
  Where no node and no disk knows of an entry, the cluster is exactly as if it had never been written, and no rule can notice.
- **Tests.** `a_restarted_host_proves_a_loss`, `host_proves_a_lost_change_whose_revision_an_uncommitted_entry_has`.
- **Case.** `disk_loss_after_power_loss_goes_unnoticed`, also with `--old-disks`.
- **Cost.** On each host, one small background write for each change, and at most one synchronization per second.
