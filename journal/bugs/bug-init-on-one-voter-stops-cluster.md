# `store init` on one voter stopped a healthy cluster

- **Found by** an independent tester, a model.
- **Symptom.** After a disk replacement, the operator repeated `store init` on that voter. The healthy leader committed `history-stopped`, and one lease later no host forwarded.
- **Cause.** The node fed the witnesses the table of its history, which had no leader and no entry. They took it for its later id, and the leader took their position for a proof.
- **Fix.** A node feeds no witness until its history has committed an entry. The leader also ignores a position at revision 0, which a node of 0.4 can still spread.
  The same mistake with a single `--voter` would have elected a leader, so a first election waits while a store of another cluster answers at an address in `--stores`.
- **Tried and failed.** Letting a witness ignore a table at revision 0: the store then sends only changes to that table, which the witness cannot apply.
- **Rejected.** See [the design](../disk-proofs.md#a-history-that-has-never-run).
- **Tests.** `a_history_without_entries_feeds_no_witness`, `the_table_of_a_history_without_entries_stops_nothing` and `a_new_history_does_not_start_beside_another_cluster`.
- **Case.** `init_on_one_voter_stops_cluster`, also with `--new-voter` and `--no-witnesses`.
- **What remains.** A whole second cluster under the same authority, which runs at an address that a witness or relay lists, still passes for a restore.
- **Cost.** A new cluster or a restore does not start while its `--stores` lists a running store of another cluster. `cluster status` says so.
