# The loss of a table was forgotten

**Found by** the independent tester of [the first fix](bug-lost-table-counts-as-complete.md), a model.

**Symptom.** An inbound UDP stream whose entry was lost reopened as an outbound one, and outlived its rule.

**Causes and fixes.**

- After a restore, a table was dropped after 60 s without its VM, and a later reconciliation found none to replace. The agent now remembers when it dropped a table of another history.
- A process that had found a loss recreated the runtime directory, which its successor took for a kept one. An empty directory after a crash now counts as lost.
- A late table confirmed the origins of new flows, although it carried the record of a loss. It no longer does.

**Tests.** `dropped_table_of_another_history_counts_as_lost_when_its_vm_returns`, `table_stays_lost_after_a_second_crash_before_the_first_view`, `a_late_table_confirms_no_origin_if_its_source_has_lost_a_table`. Case: `table_loss_is_forgotten`, also with `--crash`, `--take-over` and `--late-table`.

**Cost.** After the crash of an agent without VMs, its first VMs count as having lost a table, until such entries would have expired.

**Still open** (`--restart`). The time of the drop is only in memory, so a restart before the reconciliation forgets it.
