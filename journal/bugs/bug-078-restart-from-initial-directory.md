# A cluster that restarted from its initial directory was ready, and no host joined

- **Found by** a fleet run, and traced by the independent tester of known issues, a model.
- **Symptom.** The voters' disks returned to their state after `store init`. The store was ready, and the running agents never joined.
- **Cause.** The first election of a log needs no verification, so the leader believed no host that claimed lost entries.
- **Fix.** It believes a host that the log has never listed, if the claim is of the log's own history and no VM is placed. The store then stops, as after any other loss.
- **Rejected.** Verifying the first era too: every new cluster would wait for a lease, and still miss a host that connects later.
- **Test.** `a_store_that_never_recovered_believes_only_a_host_that_it_never_listed_and_only_of_its_own_history`.
- **Case.** `new_cluster_with_old_nodes_never_ready`.
- **Cost.** The key of an agent that has never joined can stop a store without a placed VM. At first it could stop any store, which broke promise I10. If a new host gets a VM before any old host connects,
  the old hosts are not believed, and do not join. Before, such a key counted only after the first recovery.

**Later.** [A second fix](bug-old-hosts-never-join.md) replaces the condition on placed VMs.
