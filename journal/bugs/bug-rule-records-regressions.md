# Three regressions of the record of recent rules

**Found by** an independent tester of [that record](bug-revoked-flow-of-lost-table-reopens.md), a model. Release 0.2 has none of them.

| Case | Symptom and cause | Fix | Test |
|---|---|---|---|
| `lost_rules_drop_flows_of_next_tenant` | After a lost table, another tenant's VM with the same id lost its DNS queries for 181 s. The file was keyed by the id alone | The file has the VM's tenant and version, and is removed once they show another VM | The case only |
| `failed_rule_record_is_not_retried` | A full disk during one edit left a replaced version recorded as current | A failed write stays pending, ahead of newer ones | `failed_write_is_retried_*` |
| `rule_records_multiply_cost_of_edits` | 20 edits a second of a policy on 200 VMs took half a core, or wrote 18 MiB/s. Each VM filtered and wrote every version | Rules are filtered once for each index, a TCP edit adds no version, each VM has a write budget, and equal lost versions share an index | `edit_of_tcp_rules_adds_no_version_*`, `continual_changes_delay_only_*` |

The last case now takes 3% of a core. The disk writes under UDP edits, and the memory after a loss, were not measured again.

**Cost.** Under continual edits a VM's file lags by up to about 10 s, and a flow that only the unwritten versions allowed can reopen after a loss. By reading, a VM that its own tenant recreates
under the same id keeps the lost rules for 180 s, because a host cannot tell it from an edited one.

**Open** (an independent tester of these repairs, a model; no attempt). One burst of small edits uses up the write budget, since each write counts as 4 KiB: `write_budget_loses_revoked_rule`, expected to fail.
