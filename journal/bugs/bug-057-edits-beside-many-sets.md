# One tenant's edits beside many sets expired the host's lease

- **Found by** the independent testers of rules and of histories, both models.
- **Symptom.** With 20 VMs that name 2,000 sets, 120 to 150 small edits a second dropped every tenant's traffic on the host for about 20 s.
- **Cause.** Every effect that changed a VM or a list of references resolved the dependencies of all VMs again, on the thread that renews
  the lease.
- **Fix.** `DependencyGraph` indexes users by policy, and policies by reference, and is updated by differences. Only the VMs that an effect
  changes get a rule version. A VM with over 64 dependencies gets one version for a whole update, so a backlog costs one rebuild of its
  gate. Between the parts of a long update its changes are reported as lagging.
- **Tests.** `edit_of_a_vm_does_not_visit_the_sets_of_other_vms`, `backlog_of_reference_edits_rebuilds_each_gate_once`,
  `change_that_a_partial_update_defers_is_not_reported_as_enforced`. Cases: `reference_edits_expire_host_lease`,
  `vm_edits_beside_many_sets_stop_host`.
- **Cost.** During a backlog, another change in the same update can wait for such a VM's new set. One change of a policy's references still
  takes time in proportion to its VMs on the host times their sets.
