# The loss of a table was forgotten

**Found by** the independent tester of [the first fix](bug-lost-table-counts-as-complete.md), a model.

**Symptom.** An inbound UDP stream whose entry was lost reopened as an outbound one, and outlived its rule.

**Causes and fixes.**

- After a restore, a table was dropped after 60 s without its VM, and a later reconciliation found none to replace. The agent now remembers when it dropped a table of another history. At first that time was only in memory, and a restart before the reconciliation forgot it. It is now the name of an empty file beside the tables, which a stop moves to the data directory.
- A process that had found a loss recreated the runtime directory, which its successor took for a kept one. It now writes the time of the loss there, in the same way. A directory that is empty after a crash counts as lost, and [a marker](bug-crash-of-empty-host-cuts-flows.md) keeps an intact one from being empty.
- A late table confirmed the origins of new flows, although it carried the record of a loss. It no longer does.

**Tests.** `dropped_table_of_another_history_counts_as_lost_when_its_vm_returns`, `dropped_table_of_another_history_stays_lost_through_restarts_until_its_entries_have_expired`, `table_stays_lost_after_a_second_crash_before_the_first_view`, `a_late_table_confirms_no_origin_if_its_source_has_lost_a_table`. Case: `table_loss_is_forgotten`, also with `--crash`, `--take-over`, `--late-table` and `--restart`.

**Cost.** One empty file for each lost table, until its entries would have expired. Without a usable runtime directory, the agent's thread creates it in the data directory.
