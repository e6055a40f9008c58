# Removing each protocol rule

## Problem

A [simulation](simulation.md) that passes shows nothing unless it can fail.

## Method

`scripts/check_mutations.py` edits a temporary copy of the real source, one rule at a time. Switches in the product would have been
faster to run, but could ship. Each copy runs seeds 0 to 1,999, then the scenarios, then seeds up to 9,999, and stops at the first
failure. An unmodified copy runs as a control. It failed twice during development, and those runs were discarded.

Of 128 mutations, a random seed catches 102, a scenario catches 25, and 1 is redundant. The whole table was run at commit
57cf90b. Three mutations survived that run: the log-activated target's version, the restarted witness's wait, and the floor table's
nonce. Their rows are from a rerun with stronger scenarios and the same protocol source.

Rules that live outside the protocol crate:

- The gate snapshot and the workers: [datapath-snapshot.md](datapath-snapshot.md).
- Returning store nodes: [returning-voters.md](returning-voters.md).
- Two rows below remove a rule from the simulator's stand-in for the store runtime. They show that the rule is needed, not that the
  real runtime keeps it.
- Not mutated: that renewals never queue behind disk writes or bulk transfers, which the runtimes decide.

## Revisions and versions

| Removed rule | Caught by |
|---|---|
| A relay that is behind the agent waits | seed 20: liveness |
| An agent accepts no lower revision, even from a relay that does not wait | seed 2: P4 |
| An agent applies only the next update of its stream | seed 85: liveness |
| A delta applies only to its base version | seed 219: P2 |
| An idle host advances its revision with each renewal | seed 1378: P6 |
| A renewal advances the revision only if the agent has the last update | seed 53: P2 |
| A renewal advances the revision only if no update is due | seed 4: P1 |
| A closed gate never delays a report | `staging_a_slow_vm_delays_no_other_change` |
| A gate opens only with the complete rule set | seed 0: P2 |
| A revision is applied only once every gate has its rules | seed 0: P1 |
| An open gate keeps its old rules while the new ones are indexed | seed 4: P6 |
| A gate that has lacked its new rules for half a lease closes | `stalled_build_closes_only_its_own_gate_after_half_a_lease` |
| A new session trusts no earlier grant | seed 1: P3 |
| Cached rules are used only at the announced version | seed 0: P2 |
| Staging waits for the VM's readiness | `any_node_can_fail_at_any_step` |
| A cutover waits for the VM's gate, not for the host's revision | seed 0: P1 |

## Sessions and leases

| Removed rule | Caught by |
|---|---|
| `OpenSession` is refused while the host has a live session | seed 70: P5 |
| A new process cannot adopt a live session | seed 1: P4 |
| An agent accepts only the session of its current nonce | seed 932: P4 |
| The leader renews only the live session | seed 360: P5 |
| An agent accepts a lease only for its own session | seed 1734: P5 |
| A report counts only for its own session | seed 1788: P1 |
| An expiry ends only the session that it names | `late_end_of_a_session_spares_its_successor` |
| A session starts from state at or after its opening | seed 123: P2 |
| An agent checks the session in each update | Redundant: an update for an ended session is older than the next session, so the revision check refuses it too (next row) |
| An agent checks the session in each update, or that the update is not older than its session | `update_of_an_earlier_session_does_not_start_the_next_one` |
| An agent whose session has ended opens a new one | seed 1: liveness |
| Only the session's secret ends it at once | seed 1: P5 |
| A restarted agent that has the secret does not wait | `late_end_of_a_session_spares_its_successor` |
| A graceful restart passes on the released epochs | seed 75: P3 |
| An agent forwards only under a lease | seed 1: P5 |
| A lease counts from when its request was sent | seed 92: P5 |
| A renewal reply answers only the request that the leader saw | seed 95: P5 |
| The leader renews only after a quorum round | seed 18: P5 |
| That round began after the request arrived | seed 7497: P5 |
| The leader starts once the first entry of its term is applied (simulated runtime) | seed 1378: P6 |
| Waits include the drift margin | seed 687: P5 |
| An expiry waits one lease after the last renewal | seed 0: P5 |
| An expiry waits one lease after the election | seed 2: P5 |
| A barred session is not renewed | seed 95: P5 |
| The bar outlasts a proposal that seems to have failed | seed 2782: P5 |
| The bar is checked after the quorum round, not on arrival | seed 95: P5 |
| An expiry is proposed again until it commits | seed 235: liveness |
| An expiry is void outside the term that measured the wait | `expiry_proposed_in_an_earlier_term_is_void` |
| A silent session is expired only when something waits on it | `silent_session_that_nothing_waits_on_resumes` |
| A silent session is expired when a change waits on it | seed 12: liveness |
| A silent session is expired when a fence waits on it | seed 288: liveness |
| A silent session is expired when a new agent waits on it | seed 3: liveness |
| A session that has left a change unapplied for a lease is not renewed | `host_that_renews_but_applies_nothing_is_expired` |
| An agent that shuts down closes its gates first | seed 1: P3 |
| An agent that shuts down ends its session | `nothing_waits_for_an_agent_that_shut_down` |
| An unanswered renewal is retried through another relay | seed 264: P6 |
| An agent tests its link sooner while an open gate waits for a fetch | `open_gate_survives_a_relay_that_fails_before_it_answers_a_fetch` |

## Acknowledgement

| Removed rule | Caught by |
|---|---|
| A host with a staged grant is a holder | seed 3: P2 |
| A host with a revoked grant is a holder | seed 1: P2 |
| A change waits for every holder | seed 10: P2 |
| A holder must have applied the change, not only received it | seed 0: P2 |
| A holder's expiry counts only once it is committed | seed 540: P2 |
| A committed expiry ends the wait for a holder | seed 4: liveness |
| A policy change waits for earlier detachments of the policy | seed 12: P2 |
| Deleting a VM detaches its policies | seed 164: P2 |
| Changes are tracked independently | `silent_host_stops_within_a_lease_and_delays_only_its_own_changes` |
| A new leader waits for the recorded holders | seed 2: P2 |
| Voters keep the holders until the change is acknowledged | seed 41: P2 |
| A retry with the same idempotency key waits for the first revision | seed 14: P2 |
| A policy write that is a no-op waits for the current version | seed 8: P2 |
| A VM write that is a no-op waits for the current version | seed 43: P2 |
| A bulk load waits for the changes that its no-ops repeat | seed 70: P2 |

## Grants, epochs and handoff

| Removed rule | Caught by |
|---|---|
| Epochs are not reused when a VM id is | seed 0: P1 |
| `PrepareMigration` needs a single active grant | seed 5: liveness |
| Staging waits until the source has tried to reach the target | `report_of_an_ended_session_shows_no_readiness` |
| `PlaceVm` is void unless `expected_epoch` is the newest | seed 2: P3 |
| An abort gives the source a new epoch | seed 0: P3 |
| A placement revokes the staged grant instead of removing it | seed 13: P3 |
| A cutover or abort is void unless its epoch is the staged one | seed 35: liveness |
| A repeated cutover or abort returns the first result | seed 2: P3 |
| The opposite decision is refused | seed 42: P3 |
| `DeleteVm` revokes every grant | seed 1: P2 |
| A deleted VM's grants stay, and block its id | seed 8: P2 |
| A grant is retired only after its holder has seen the revocation | seed 0: P3 |
| An expiry removes the active grant of a migrating VM | seed 20: P3 |
| A revoked grant without a session is removed | seed 11: liveness |
| A pending grant that stands alone becomes active | seed 0: liveness |
| A pending grant becomes active only when it stands alone | seed 0: P3 |
| An agent never reopens an epoch that it has released | seed 3: P3 |
| A staged grant opens only with a handoff | seed 0: P3 |
| A pending grant opens only with a handoff | seed 0: P3 |
| A handoff does not open a revoked grant | seed 126: P2 |
| A handoff does not reopen a released epoch | seed 1054: P3 |
| An agent releases an epoch that it sees revoked | seed 0: P2 |
| The hypervisor's release must name the staged epoch in the view | seed 104: liveness |
| The gate closes before the handoff is sent | seed 0: P3 |
| A source that has released does not hand off again on an abort | seed 5: P3 |
| A source that has not released hands off to itself on an abort | seed 6: P6 |
| A source hands off to the target | `any_node_can_fail_at_any_step` |
| The target opens only at the source's version or later | seed 14: P4 |
| A target that the log activates opens only at its view's version | `target_that_the_log_activates_never_opens_at_an_older_version` |
| The revocation is reported only once the handoff is confirmed or has timed out | `cutover_by_the_log_hands_off_before_the_source_is_retired` |
| An unconfirmed handoff times out | seed 4: liveness |
| A connection table that arrives after the source is retired is still merged | `lost_handoff_falls_back_to_the_log` |

## Gates, connections and new histories

| Removed rule | Caught by |
|---|---|
| A report follows the gates that it describes | seed 0: P1 |
| A connection table never passes through a reused VM id | seed 43: P5 |
| A connection table is merged only into the epoch that it was sent to | seed 8448: P5 |
| A restore waits out every lease (simulated runtime) | seed 8: P5 |
| A new history ends every session | seed 379: liveness |
| A new history jumps past every epoch | seed 8: P3 |
| A new history jumps past every version | seed 8: P4 |
| A relay discards the replica of an earlier history | seed 627: liveness |
| An agent discards the rules of an earlier history | seed 18: liveness |
| A fetched policy counts only in its own history | `rules_from_an_earlier_history_are_ignored` |

## Witness leases

| Removed rule | Caught by |
|---|---|
| An expiry waits for the witnesses' fence | seed 323: P5 |
| A fence needs a majority | seed 13: P5 |
| A fence covers the older sets that the session may use | seed 323: P5 |
| A renewal needs a majority | seed 107: P5 |
| A witness counts once | seed 1732: P5 |
| A fenced witness approves the session no more | seed 126: P5 |
| A witness confirms a fence one lease after its last approval | seed 534: P5 |
| A restarted witness waits one lease before it confirms | `restarted_witness_waits_out_the_leases_that_it_has_forgotten` |
| A floor table includes the leader's bars | `restarted_witness_refuses_a_session_whose_expiry_is_uncommitted` |
| A floor table refuses ended sessions | `restarted_witness_refuses_an_expired_session` |
| A floor table is for one witness process | `late_floor_table_does_not_undo_a_fence` |
| A floor table of an earlier term is ignored | `late_floor_table_does_not_undo_a_fence` |
| A floor table of the same term is merged | seed 3686: P5 |
| An agent accepts no lease from an older generation | `retired_witness_set_cannot_renew` |
| An old set is retired only when no session may use it | seed 651: P5 |
| A new leader lets relays reconnect before it expires hosts on witness leases | seed 1342: P6 |
| The leader's grants name a new set only once that set can renew | `traffic_survives_a_store_outage_before_a_new_witness_set_has_its_tables` |
| A session is barred only while a majority of its witnesses is in steady contact | seed 1342: P6 |

## The exhaustive search

Four mutations were also run against `check_grant_model`, with `--grant-model`.

| Removed rule | Caught by |
|---|---|
| A host with a staged grant is a holder | search: P2 |
| An expiry removes the active grant of a migrating VM | search: P3 |
| A source that has released does not hand off again on an abort | search: P3 |
| The target opens only at the source's version or later | search: P4 |
