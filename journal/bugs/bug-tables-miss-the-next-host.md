# A late or returned table did not reach the host that runs the VM

**Found by** a developer, a model, by reading.

**Symptom.** A VM that migrated again lost the connections of its late table. An abort lost the connections opened on a target whose agent was down.

**Cause.** A host admitted a table only for the VM's current epoch, and only while it held the VM.

**Fix.** A handoff that names the staged epoch passes only connections, and only from a host whose table is still awaited. A host that hands off an incomplete table says so, keeps admitting the late one, and passes it on. A source awaits the target that it released to, also if the abort removed that grant at once; the target keeps the source's address in its label. Delaying the second migration was rejected, because a dead source would block an evacuation for 16 minutes.

**Tests.** Simulation `late_table_follows_a_vm_that_has_migrated_again`, `table_stays_incomplete_on_the_next_host_until_the_late_entries_follow`, `target_that_is_down_at_an_abort_hands_its_connections_back`. Case: `tables_miss_the_next_host`, also with `--abort`.

**Cost.** The former target keeps its table for up to 16 minutes. Meanwhile the VM's host treats its table as late. The notice is a chunk that release 0.2 imports as nothing; that release refuses the further delivery.
