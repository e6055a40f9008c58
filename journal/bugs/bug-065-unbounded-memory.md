# The effect log ignored a VM's addresses, and an agent leaked for each VM id

- **Found by** the independent stress tester, a model.
- **Symptom.** Migrations of large VMs grew every store node to 6 GiB. An agent kept 800 bytes for each VM id that it had held.
- **Cause.** The effect log charged 256 bytes for a view of 74 KB. The agent never removed an entry from its map of table imports.
- **Fix.** One estimate of an effect's size, which counts addresses, ids and edits, serves the log, the batches and the relays. The map went
  away with the new handling of [table files](bug-103-second-restart-loses-connections.md).
- **Tests.** `effect_log_counts_the_addresses_of_a_vm`, `dropped_tables_leave_no_memory_for_their_vm_ids`. Cases: `effect_log_ignores_vm_addresses`, `agent_leaks_memory_for_each_vm`.
- **Cost.** The log holds fewer effects of large VMs.
