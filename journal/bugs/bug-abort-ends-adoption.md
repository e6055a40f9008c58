# An aborted migration ended an adoption

- **Found by** an independent tester, a model.
- **Symptom.** After a migration was staged and aborted, idle connections were not adopted, and `enforce` cut them.
- **Cause.** The period was tied to the epoch of the attachment.
- **Fix.** It follows a new epoch if the gate has stayed open, and the table has no late gap, no import and no outdated mark.
- **Tests.** `new_epoch_of_an_open_gate_and_port_scans_do_not_end_the_adoption`, `the_period_an_eviction_a_move_and_a_detachment_end_the_adoption`. Case: `abort_ends_adoption`.
- **Cost.** Each change of a whole gate takes its table's lock once.
