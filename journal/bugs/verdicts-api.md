# Verdicts: the API, the clients and sizes

"Run" is a case on real processes, or a named test. "Read" is only a reading of the code.

| Item | Verdict | Evidence |
|---|---|---|
| `/v1/changes` of a revision that a restore lost | Refuted for a restore, which gives 410. Reproduced and fixed for a rollback of every disk | Run: `lost_revision_is_reported_as_enforced` and its control. [Journal](bug-lost-revision-reported-as-enforced.md) |
| A repeated `rollback` undoes a write of the same token, or one after a run that never committed | Fixed: none takes effect twice. After a run that never committed, a repeat on another machine cannot be told from a new rollback | Run: `rollback_repeated_elsewhere_undoes_write` and its control. [Journal](bug-019-repeated-rollback.md) |
| An agent that ends before it hears of a restore is unreported | A stated limit, and no wrong answer | Read: the manual says to restart no agent until then, and `cluster reconcile` names the host and exits with 1 |
| A 424 was final for the Rust client, and the write took effect | Fixed with bug 14 | Read: `finalize_refusal` never makes a 424 final. Test: `only_a_final_refusal_is_definite_after_an_unanswered_attempt` |
| A follower returns a refusal that never consulted the log | Fixed with bug 14 | Read: only the leader's `finalize_refusal` makes a handler's refusal final, and `dispatch_call` keeps the `state` of an earlier attempt |
| An orchestrator learns a version from `expected_policies` | Fixed with bug 34 | Run: `every_field_of_a_bulk_load_follows_the_table_of_roles` |
| A repeat of a finished `fence-witnesses` gets 404 | Fixed for a repeat with its key | Run: `client/released_data.rs` |
| Forwarded connections have no limit | Fixed: a node accepts a quarter of its descriptors, and each connection forwards one request at a time | Run: `connections_leave_descriptors_for_forwarding_and_for_the_log` |
| Unread responses of a token without a tenant have no limit | Fixed with bug 66 | Read: `charge_response` reserves each from the token's 512 MiB. The test covers only bodies |
| A well-formed but wrong `api-advertise` | Reproduced and fixed | Run. [Journal](bug-wrong-api-advertise.md) |
| `FreeUpload` is proposed only once | Reproduced and fixed | Run. [Journal](bug-abandoned-upload-leaks.md) |
| NC5: a starved client's pipelined writes get 424 and time out | No wrong answer; not changed | Read, not rerun. The client's share of its CPU allowed 2,400 writes/s of the 5,000 offered, so its backlog must outgrow any timeout. A 424 changes nothing, and is not final |
| No budget charges an edit of references | True, and no harm reproduced | Run once, on a release build of 10ea70b: `reference_edits_expire_host_lease --vms 300 --sets 4000 --rate 190` dropped the neighbor's traffic for 0.0 s. `changes_per_second` bounds such edits. A charge could refuse a revocation of one rule |
| A history exempts only one large edit | True; a documented limit, not changed | Read: after a policy shrinks in two large steps, the next edit drops the first. A rollback to it gets 404 `unknown-version`. A larger budget would change the replay of logs at level 3 |
| Quotas count rules, not bytes | Fixed at level 3 | Run: `tenant_cannot_grow_its_rules_beyond_the_bytes_of_its_quota_but_can_shrink_them` |
| An inventory over 16 MiB is never delivered | Fixed: its link takes 1,120 MiB | Run: `state_of_a_large_host_passes_every_link_that_carries_it` |
| Emptied groups are kept for ever | Bounded; not changed | Read: one record for each policy that a rule has named as a group and each tenant that has attached it. Its version must not go back |
| Memory rose slowly after a 13-minute soak | **No verdict** | Not rerun. Bug 65 removed two leaks, and abandoned uploads were a third, but none was traced to that run |
| An edit among 4,096 IPv6 set rules takes 3.2 ms of the agent's event thread | No harm reproduced | Run once, on a release build of 10ea70b: `reference_edits_expire_host_lease --control --sets 4095 --rate 195`, changed to IPv6 sets and destinations. It reached 126 edits/s for 20 s, and the neighbor lost no traffic |

## Regression tests that had not been seen to fail

Each was run with its rule removed from the source, and failed. None needed a repair.

| Rule removed | Test |
|---|---|
| Bug 22: the refusal of a damaged log | `a_damaged_log_is_a_source_only_if_the_loss_is_accepted` |
| Bug 23: the backup's wait during a suspension | `a_majority_with_empty_disks_stops_the_store_and_not_the_traffic` |
| Bug 77: noting a vacated address | `only_a_voter_that_recovers_with_its_disk_has_vacated_its_address` |
| Bug 77: stopping a vacated set | `a_set_has_stopped_once_a_majority_has_vacated_its_addresses` |
| The charge for a VM's references | `write_of_a_vm_is_charged_for_the_references_of_its_policies` |
| The budget of a token without a tenant | `token_without_a_tenant_cannot_make_a_node_hold_any_number_of_bodies` |
| A quarter of the descriptors, instead of half | `connections_leave_descriptors_for_forwarding_and_for_the_log` |
| The message limit for a host's state | `state_of_a_large_host_passes_every_link_that_carries_it` |
| The quota of bytes | `tenant_cannot_grow_its_rules_beyond_the_bytes_of_its_quota_but_can_shrink_them` |

Only the case `new_addresses_after_power_loss` covers the task that connects the two rules of bug 77.
