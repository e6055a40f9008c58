# Removing each protocol rule

## Problem

A [simulation](simulation.md) that passes shows nothing unless it can fail.

## Method

`scripts/check_mutations.py` edits a temporary copy of the real source, one rule at a time. Switches in the product would have been
faster to run, but could ship. Each copy runs seeds 0 to 1,999, then the scenarios and the tests of the protocol crate, then seeds up to 9,999, and stops at the first
failure. An unmodified copy runs as a control. It failed twice during development, and those runs were discarded.

Of 165 mutations, a random seed catches 97, a scripted test catches 67, and 1 is redundant. The table is from commit ace2852. The machine was
overloaded, so rules that were new or known to need a scripted test ran those tests before any seed, and the control ran only the tests. The
redundant row is from commit 3eea7df. A later run of the unchanged script at commit 48be42e, with the full control, also left no survivor
and the same one redundant rule. It took 44 minutes and 145 CPU-minutes.

That earlier run had 148 mutations, and one survived: a relay that keeps the replica of an earlier history. Seed 627 used to catch it. It now has
a test, as do two rules that only seeds above 7,000 caught.

Rules that live outside the protocol crate:

- The gate snapshot and the workers: [datapath-snapshot.md](datapath-snapshot.md).
- Returning store nodes: [returning-voters.md](returning-voters.md).
- The relay's rate limit ([agent-floods.md](agent-floods.md)), the store's wait before a bulk load, and the order of waiting handshakes. Each was removed by hand, and its tests failed.
- Two rows below remove a rule from the simulator's stand-in for the store runtime. They show that the rule is needed, not that the
  real runtime keeps it.
- Not mutated: that renewals never queue behind disk writes or bulk transfers, which the runtimes decide.

## Revisions and versions

| Removed rule | Caught by |
|---|---|
| A relay that is behind the agent waits | seed 17: liveness |
| An agent accepts no lower revision, even from a relay that does not wait | seed 1: P4 |
| An agent applies only the next update of its stream | seed 87: liveness |
| A delta applies only to its base version | seed 103: P2 |
| An idle host advances its revision with each renewal | `idle_host_advances_its_revision_with_each_renewal` |
| A renewal advances the revision only if the agent has the last update | seed 9: P1 |
| A renewal advances the revision only if no update is due | seed 4: P1 |
| A closed gate never delays a report | `staging_a_slow_vm_delays_no_other_change` |
| A gate opens only with the complete rule set | seed 0: P2 |
| A revision is applied only once every gate has its rules | seed 0: P1 |
| An open gate keeps its old rules while the new ones are indexed | seed 4: P6 |
| A gate that has lacked its new rules for half a lease closes | `stalled_build_closes_only_its_own_gate_after_half_a_lease` |
| A new session trusts no earlier grant | seed 8: P3 |
| Cached rules are used only at the announced version | seed 0: P2 |
| Staging waits for the VM's readiness | `any_node_can_fail_at_any_step` |
| A cutover waits for the VM's gate, not for the host's revision | seed 0: P1 |
| The half lease that closes a gate counts only while a subscription delivers | `open_gate_waits_for_its_new_rules_while_no_relay_can_deliver_them` |
| A build whose rules are no longer cached is discarded | `gate_opens_after_its_policy_is_dropped_and_announced_again_during_its_build` |

## Sessions and leases

| Removed rule | Caught by |
|---|---|
| `OpenSession` is refused while the host has a live session | seed 70: P5 |
| A new process cannot adopt a live session | seed 1: P4 |
| An agent accepts only the session of its current nonce | seed 27: P4 |
| The leader renews only the live session | seed 129: P5 |
| An agent accepts a lease only for its own session | `lease_from_an_earlier_boot_extends_nothing` |
| A report counts only for its own session | `report_of_an_ended_session_shows_no_readiness` |
| An expiry ends only the session that it names | `live_session_is_replaced_only_with_its_secret` |
| A session starts from state at or after its opening | seed 813: P2 |
| An agent checks the session in each update | Redundant: an update for an ended session is older than the next session, so the revision check refuses it too (next row) |
| An agent checks the session in each update, or that the update is not older than its session | `update_of_an_earlier_session_does_not_start_the_next_one` |
| An agent whose session has ended opens a new one | seed 7: liveness |
| Only the session's secret ends it at once | seed 11: P5 |
| A restarted agent that has the secret does not wait | `live_session_is_replaced_only_with_its_secret` |
| A graceful restart passes on the released epochs | seed 190: P3 |
| An agent forwards only under a lease | seed 8: P5 |
| A lease counts from when its request was sent | seed 18: P5 |
| A renewal reply answers only the request that the leader saw | seed 145: P5 |
| The leader renews only after a quorum round | seed 21: P5 |
| That round began after the request arrived | `heartbeat_is_answered_only_by_a_round_that_began_after_it_arrived` |
| The leader starts once the first entry of its term is applied (simulated runtime) | seed 8: P5 |
| Waits include the drift margin | seed 199: P5 |
| An expiry waits one lease after the last renewal | seed 0: P5 |
| An expiry waits one lease after the election | seed 2: P5 |
| A barred session is not renewed | seed 27: P5 |
| The bar outlasts a proposal that seems to have failed | seed 27: P5 |
| The bar is checked after the quorum round, not on arrival | seed 863: P5 |
| An expiry is proposed again until it commits | seed 314: liveness |
| An expiry is void outside the term that measured the wait | `expiry_is_void_outside_the_term_that_measured_it` |
| A silent session is expired only when something waits on it | `silent_session_that_nothing_waits_on_resumes` |
| A silent session is expired when a change waits on it | seed 9: liveness |
| A silent session is expired when a fence waits on it | seed 39: liveness |
| A silent session is expired when a new agent waits on it | seed 3: liveness |
| A session that has left a change unapplied for a lease is not renewed | `host_that_renews_but_applies_nothing_is_expired` |
| An agent that shuts down closes its gates first | seed 6: P3 |
| An agent that shuts down ends its session | `nothing_waits_for_an_agent_that_shut_down` |
| An unanswered renewal is retried through another relay | seed 264: P6 |
| An agent tests its link sooner while an open gate waits for a fetch | `open_gate_survives_a_relay_that_fails_before_it_answers_a_fetch` |
| An agent applies the ranking again after a search for relays | `agent_returns_to_its_best_relay_after_a_search_settled_for_a_store_node` |
| A graceful restart waits while an open gate uses older rules | `agent_is_not_resumable_while_an_open_gate_waits_for_a_fetch` |
| A graceful restart waits while a handoff is unconfirmed | `agent_is_not_resumable_until_its_handoff_is_confirmed_or_has_timed_out` |

## Acknowledgement

| Removed rule | Caught by |
|---|---|
| A host with a staged grant is a holder | seed 3: P2 |
| A host with a revoked grant is a holder | seed 2: P2 |
| A change waits for every holder | seed 5: P2 |
| A holder must have applied the change, not only received it | seed 0: P2 |
| A holder's expiry counts only once it is committed | seed 141: P2 |
| A committed expiry ends the wait for a holder | seed 15: liveness |
| A policy change waits for earlier detachments of the policy | seed 12: P2 |
| Deleting a VM detaches its policies | seed 164: P2 |
| Changes are tracked independently | `silent_host_stops_within_a_lease_and_delays_only_its_own_changes` |
| A new leader waits for the recorded holders | seed 2: P2 |
| Voters keep the holders until the change is acknowledged | seed 126: P2 |
| A retry with the same idempotency key waits for the first revision | seed 26: P2 |
| A policy write that is a no-op waits for the current version | seed 19: P2 |
| A VM write that is a no-op waits for the current version | seed 14: P2 |
| A bulk load waits for the changes that its no-ops repeat | seed 140: P2 |
| An ordered write is refused unless its predecessor was accepted | `request_is_refused_unless_its_predecessor_was_accepted` |
| A log entry carries its predecessor | `request_is_refused_unless_its_predecessor_was_accepted` |
| An idempotency key answers only the request that first used it | `a_flood_of_requests_does_not_evict_the_key_of_another_author` |
| An evicted idempotency key is retained | `a_flood_of_requests_does_not_evict_the_key_of_another_author` |
| A snapshot holds the retained idempotency keys | `a_flood_of_requests_does_not_evict_the_key_of_another_author` |

## Grants, epochs and handoff

| Removed rule | Caught by |
|---|---|
| Epochs are not reused when a VM id is | seed 0: P1 |
| `PrepareMigration` needs a single active grant | seed 1: liveness |
| Staging waits until the source has tried to reach the target | `report_of_an_ended_session_shows_no_readiness` |
| `PlaceVm` is void unless `expected_epoch` is the newest | seed 3: P3 |
| An abort gives the source a new epoch | seed 0: P3 |
| A placement revokes the staged grant instead of removing it | seed 60: P2 |
| A cutover or abort is void unless its epoch is the staged one | seed 30: P3 |
| A repeated cutover or abort returns the first result | seed 5: P3 |
| The opposite decision is refused | seed 23: P6 |
| `DeleteVm` revokes every grant | seed 2: P2 |
| A deleted VM's grants stay, and block its id | seed 10: P2 |
| A grant is retired only after its holder has seen the revocation | seed 3: P2 |
| An expiry removes the active grant of a migrating VM | seed 7: P3 |
| A revoked grant without a session is removed | seed 39: liveness |
| A pending grant that stands alone becomes active | seed 0: liveness |
| A pending grant becomes active only when it stands alone | seed 0: P3 |
| An agent never reopens an epoch that it has released | seed 3: P3 |
| A staged grant opens only with a handoff | seed 0: P3 |
| A pending grant opens only with a handoff | seed 0: P3 |
| A handoff does not open a revoked grant | seed 215: P2 |
| A handoff does not reopen a released epoch | seed 2718: P3 |
| An agent releases an epoch that it sees revoked | seed 0: P2 |
| The hypervisor's release must name the staged epoch in the view | seed 12: liveness |
| The gate closes before the handoff is sent | seed 0: P3 |
| A source that has released does not hand off again on an abort | seed 10: P3 |
| A source that has not released hands off to itself on an abort | seed 6: P6 |
| A source hands off to the target | `agent_is_not_resumable_until_its_handoff_is_confirmed_or_has_timed_out` |
| The target opens only at the source's version or later | seed 66: P4 |
| A target that the log activates opens only at its view's version | `target_that_the_log_activates_never_opens_at_an_older_version` |
| The revocation is reported only once the handoff is confirmed or has timed out | `cutover_by_the_log_hands_off_before_the_source_is_retired` |
| An unconfirmed handoff times out | seed 2: liveness |
| A connection table that arrives after the source is retired is still merged | `lost_handoff_falls_back_to_the_log` |

## Gates, connections and new histories

| Removed rule | Caught by |
|---|---|
| A report follows the gates that it describes | seed 0: P1 |
| A connection table never passes through a reused VM id | seed 210: P5 |
| A connection table is merged only into the epoch that it was sent to | `target_admits_the_source_only_for_the_staged_epoch` |
| A restore waits out every lease (simulated runtime) | seed 8: P5 |
| A new history ends every session | seed 203: liveness |
| A new history jumps past every epoch | seed 8: P3 |
| A new history jumps past every version | seed 11: P1 |
| A relay discards the replica of an earlier history | `leader_of_a_later_history_makes_the_relay_close_its_links_and_load_a_snapshot` |
| An agent discards the rules of an earlier history | seed 16: liveness |
| A fetched policy counts only in its own history | `rules_from_an_earlier_history_are_ignored` |

## Witness leases

| Removed rule | Caught by |
|---|---|
| An expiry waits for the witnesses' fence | seed 9: P5 |
| A fence needs a majority | seed 243: P5 |
| A fence covers the older sets that the session may use | seed 323: P5 |
| A renewal needs a majority | seed 62: P5 |
| A witness counts once | seed 53: P5 |
| A fenced witness approves the session no more | seed 107: P5 |
| A witness confirms a fence one lease after its last approval | seed 2076: P5 |
| A restarted witness waits one lease before it confirms | `restarted_witness_waits_out_the_leases_that_it_has_forgotten` |
| A floor table includes the leader's bars | `restarted_witness_refuses_a_session_whose_expiry_is_uncommitted` |
| A floor table refuses ended sessions | seed 369: P5 |
| A floor table is for one witness process | `late_floor_table_does_not_undo_a_fence` |
| A floor table of an earlier term is ignored | `late_floor_table_does_not_undo_a_fence` |
| A floor table of the same term is merged | `late_floor_table_does_not_undo_a_fence` |
| An agent accepts no lease from an older generation | `retired_witness_set_cannot_renew` |
| An old set is retired only when no session may use it | seed 0: P5 |
| A new leader lets relays reconnect before it expires hosts on witness leases | seed 979: P6 |
| The leader's grants name a new set only once that set can renew | `traffic_survives_a_store_outage_before_a_new_witness_set_has_its_tables` |
| A session is barred only while a majority of its witnesses is in steady contact | seed 979: P6 |

## Batching, deferred work and busy relays

| Removed rule | Caught by |
|---|---|
| The reports of one change leave a relay together | `host_that_disconnects_holds_no_report` |
| A silent host holds those reports for at most a tick | `silent_host_holds_the_other_reports_for_one_tick_and_no_later_change` |
| The report of merged updates waits for no other host | `report_of_two_merged_changes_is_not_held_for_either` |
| A host that disconnects holds no report | `host_that_disconnects_holds_no_report` |
| A replaced subscription leaves the pacing window | `replaced_subscriptions_do_not_fill_the_pacing_window` |
| An agent's rules include its deferred edits | `edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer` |
| A graceful restart passes on the deferred edits | `edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer` |
| Deferred edits are applied before a fetch or a build is decided | `build_starts_from_the_deferred_edits_without_a_fetch` |
| Deferred edits are applied before a built index is adopted | `rebuilt_index_catches_up_with_edits_that_were_deferred_during_the_rebuild` |
| Deferred edits are applied before the buffer is cleared | `more_edits_than_the_buffer_holds_need_no_fetch` |
| Deferred edits are applied at the agent's timer | `edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer` |
| An edit that does not fit the rules also discards the index | `edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer` |
| A relay may be silent for longer after a bulk entry | `dead_relay_leaves_after_a_second_although_bulk_entries_continue` |
| Unplaced VMs count toward a bulk entry | `next_bulk_load_waits_for_the_relays` |
| A dead relay leaves the directory while bulk entries continue | `dead_relay_leaves_after_a_second_although_bulk_entries_continue` |
| A bulk entry does not bring a silent relay back | `only_a_heartbeat_and_no_bulk_entry_brings_a_silent_relay_back` |
| A bulk load places a new VM | seed 16: liveness |
| The next bulk load waits for the relays | `next_bulk_load_waits_for_the_relays` |
| The next bulk load waits for the hosts' indexes | `next_bulk_load_waits_for_a_host_to_apply_and_index_the_last_one_but_only_for_a_lease` |
| The next bulk load waits for hosts for at most a lease | `next_bulk_load_waits_for_a_host_to_apply_and_index_the_last_one_but_only_for_a_lease` |
| A link that has timed out still carries renewals | `link_that_times_out_still_carries_renewals_and_is_restored_by_an_answer` |
| An answer restores a link that has timed out | `link_that_times_out_still_carries_renewals_and_is_restored_by_an_answer` |
| A link that has timed out is closed after one more lease | `link_that_times_out_is_closed_after_one_more_lease` |
| The pacing window shrinks while updates queue | `the_window_follows_the_rate_that_the_path_sustains` |
| The pacing window grows again | `the_window_follows_the_rate_that_the_path_sustains` |
| A silent host leaves the pacing window | `silent_hosts_fill_the_window_only_until_the_timeout` |
| A relay may be silent for longer while the hosts of a bulk load fetch their rules | `relay_may_be_silent_for_half_a_second_while_the_hosts_of_a_bulk_load_fetch_their_rules` |

## The exhaustive search

Four mutations were also run against `check_grant_model`, with `--grant-model`.

| Removed rule | Caught by |
|---|---|
| A host with a staged grant is a holder | search: P2 |
| An expiry removes the active grant of a migrating VM | search: P3 |
| A source that has released does not hand off again on an abort | search: P3 |
| The target opens only at the source's version or later | search: P4 |
