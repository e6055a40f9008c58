# Reads and writes of a VM with many references stalled the store

- **Found by** the independent testers of the API, of rules and of histories, all models.
- **Symptom.** Within its default quota, a tenant that read, edited or conditionally wrote one such VM delayed every other request by up to
  45 s.
- **Cause.** The VM's version visits every reference, and was computed under the apply lock. Every write of a placed VM announced all of its
  dependencies again, each with a keyed digest. No quota counted either.
- **Fix.** A read computes the version on a copy of the tables, as a job of the tenant. An effect omits the policies that the host had
  through the VM before the entry. A bulk load computes each policy's share of `expected_vms` once. A tenant's write of a VM is charged to
  `indexed_rules_per_second` for its references. No entry's result changes.
  A queued write keeps its share of the limit on uncommitted writes until it is applied, even after its request has timed out.
- **Tests.** `write_counts_as_uncommitted_after_its_caller_has_stopped_waiting`,
  `edit_of_a_vm_announces_only_its_new_policies`, `write_of_a_vm_is_charged_for_the_references_of_its_policies`. Cases:
  `tenant_vm_read_stalls_store`, `tenant_conditional_writes_stall_store`, `vm_edits_with_many_sets_stall_store`,
  `vm_edits_with_many_sets_delay_all_changes`.
- **Cost.** Sustained writes of VMs with over 1,000 references can get 429: at 4,000 references, beyond 50 a second after a burst of 500.
