# A source that was down at an abort refused the target's table

**Found by** an independent tester of the connection fixes, a model.

**Symptom.** After a release, a stop of the source's agent and an abort, the connections that were opened on the target were lost, and a revoked UDP flow passed for good.

**Cause.** Only the process's memory named the target, and the target's grant was gone before the source's next session.

**Fix.** The table's label names the target and the staged epoch from the release until the cutover. A newer epoch awaits that host.

**Tests.** `source_that_is_down_at_an_abort_awaits_the_table_of_its_target`. Case: `abort_with_stopped_source_keeps_revoked_flow`.

**Cost.** One more write of the label, after the handoff is sent. By reading: a source that has lost its table, and whose view lacks the target, still awaits nothing.
