# Old hosts never joined a store that had started again from its initial directory

- **Found by** the developer of [bug 78's fix](bug-078-restart-from-initial-directory.md), a model, by reading.
- **Symptom.** If a new host got a VM before an old one connected, the old hosts never joined, and the store reported nothing. And an unused agent key could stop any store in which no VM was placed, however old.
- **Cause.** The claim of a host that the log never listed cannot be verified, and "no VM is placed" was a poor test of whether to believe it. A host that was not believed got no answer, and would have ignored one from a lower era.
- **Fix.** The claim counts in the first leader's first 30 s, when running hosts reconnect, and later only while the store holds no VM and no policy. A host that is not believed is told that it has no session.
  It accepts that from a lower era once its lease has ended, and joins.
- **Not attempted.** Verifying the claim. `store init` would have to choose the cluster's secret, session keys would have to be bound to the host's id, which the witnesses of release 0.2 cannot check, and agents would have to store them.
- **Tests.** `a_store_that_never_recovered_believes_only_a_host_that_it_never_listed_and_only_of_its_own_history`, and `lineage::lost_sessions`.
- **Case.** `old_hosts_never_join_after_new_placement`, also with `--late`.
- **Cost.** An unused key can still stop a store in those 30 s, an empty one, and, as in release 0.2, one that has been through a recovery. If no old node connects before the store is 30 s old and has been
  written to, the loss goes unnoticed: the old hosts drop their VMs and join.
