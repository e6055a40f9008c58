# A VM lost its connections if it was edited and got a new epoch while its agent was stopped

**Found by** a developer, a model, by reading.

**Symptom.** The agent dropped the saved table.

**Cause.** Only an unchanged specification showed that the id was not reused.

**Fix.** The store records a VM's specification version before its first edit, and sends it in the view's field `modified`, which agents of release 0.2 ignore. The value that a 0.2 store sends there is also a revision at which the VM existed. A table passes to a VM that existed in the table's time.

**Tests.** Simulation `source_keeps_the_table_of_a_vm_that_is_edited_and_gets_a_new_epoch_while_it_is_stopped`. Case: `edit_of_stopped_source_loses_connections`.

**Cost.** One snapshot record for each edited VM, from feature level 3 on. No message changes.
