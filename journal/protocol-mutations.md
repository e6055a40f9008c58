# Removing each protocol rule

## Problem

A [simulation](simulation.md) that passes shows nothing unless it can fail.

## Method

`scripts/check_mutations.py` edits a temporary copy of the real source. Switches in the product would be simpler, but could ship.

| Option | Cost |
|---|---|
| Compile the copy once for each mutation | Over 90 CPU-seconds each for the present protocol. Nine workers had finished one build in 3 minutes, and the run was stopped. |
| **Compile it once, with a branch for each mutation in the edited function** | One build of about 2 minutes, then 2 to 3 minutes on 6 to 9 cores at up to 1,000 seeds. An edit must lie inside a function. |

Each mutation runs its named test, the first 500 seeds, the scripted tests of both crates and then the other seeds, and stops at the first failure. The
unmodified branch runs as a control.

Of 210 mutations, a random seed catches 115, a scripted test catches 93, and 2 are redundant. The table is from the protocol at commit 83efaa9, with
700 seeds. Three rows are from reruns after their tests were added.

The first run, with 1,000 seeds, left seven survivors. Six now have a scenario, and one is redundant. Three further mutations that seeds 30, 147 and 347 had
caught survived the next run, after other changes. Two got scenarios. The third had become redundant, so it is also removed together with the rule that implies it.

Rules that live outside the protocol crate:

- The gate snapshot and the workers: [datapath-snapshot.md](datapath-snapshot.md).
- Returning store nodes: [returning-voters.md](returning-voters.md).
- The relay's rate limit: [agent-floods.md](agent-floods.md).
- Not mutated: that the API holds writes back while the log is unverified, and that renewals never queue behind disk writes. The runtimes decide both.

## Reports and versions

| Removed rule | Caught by |
|---|---|
| A delta applies only to its base version | seed 6: P2 |
| A closed gate never delays a report | `staging_a_slow_vm_delays_no_other_change` |
| A gate opens only with the complete rule set | seed 0: P2 |
| Cached rules are used only at the announced version | seed 5: P2 |
| Staging waits for the VM's readiness | `any_node_can_fail_at_any_step` |
| A cutover waits for the VM's gate, not for the host's revision | seed 0: P1 |
| A build whose rules are no longer cached is discarded | `gate_opens_after_its_policy_is_dropped_and_announced_again_during_its_build` |
| An index is replaced in place only in a settled VM's gate | seed 1: panic |
| An index that is replaced in place raises the version that a handoff carries | `handoff_carries_the_version_of_the_last_edit` |
| A report lists the changes that an open gate lacks | seed 2: P1 |
| A report lists every later change of a lagging VM, not only the first | seed 7: P1 |
| A lagging range covers the changes that a whole state skipped | seed 5: P1 |
| A lagging range holds no other VM's later change | `change_is_acknowledged_while_another_vm_of_its_host_waits_for_a_build_that_never_ends` |
| Joined ranges cover both | seed 7: P1 |
| The enforced revision ends before the first lagging range | seed 2: P1 |
| A change in a lagging range is not confirmed | seed 2: P2 |
| A report confirms only the changes that the host has received | seed 1: P2 |
| A relay aggregates no report that has a lagging range | seed 2: P2 |
| A relay aggregates no report that has a new status | seed 0: liveness |
| A relay aggregates only equal revisions | seed 646: P2 |
| A relay repeats its hosts' reports to a new leader | seed 26: liveness |
| A late report does not replace a newer one | `report_that_a_slower_relay_delivers_late_does_not_replace_a_newer_one` |
| A changed view gives the report a new sequence number | seed 8: liveness |
| A lease request claims only what the host enforces | seed 2: P1 |
| An open gate keeps its old rules while the new ones are indexed | seed 4: P6 |
| A gate that keeps the host below its floor closes | `stalled_build_closes_only_its_own_gate_once_the_floor_requires_it` |
| A new session trusts no earlier grant | seed 2: P3 |
| An index is replaced in place only once the users of the effect's unindexed policies are unsettled | seed 61: P2 |
| A host that receives its floor late gets time to index it | `host_that_receives_its_floor_late_in_its_lease_still_gets_to_index_it` |
| A relay keeps a host's newest report for the next leader | `late_report_does_not_replace_the_one_that_a_relay_keeps_for_the_next_leader` |

## Sessions

| Removed rule | Caught by |
|---|---|
| `OpenSession` is refused while the host has a live session | seed 407: P5 |
| An expiry ends only the session that it names | `live_session_is_replaced_only_with_its_secret` |
| Only the session's secret ends it at once | seed 4: P5 |
| A restarted agent that has the secret does not wait | `live_session_is_replaced_only_with_its_secret` |
| A graceful restart passes on the released epochs | seed 301: P3 |
| An agent forwards only under a lease | seed 2: P5 |
| Waits include the drift margin | seed 6: P2 |
| An expiry is void outside the term that measured the wait | `expiry_is_void_outside_the_term_that_measured_it` |
| An agent that shuts down closes its gates first | seed 14: P3 |
| An agent that shuts down ends its session | `nothing_waits_for_an_agent_that_shut_down` |
| A graceful restart waits while an open gate uses older rules | `agent_is_not_resumable_while_an_open_gate_waits_for_a_fetch` |
| A graceful restart waits while a handoff is unconfirmed | `agent_is_not_resumable_until_its_handoff_is_confirmed_or_has_timed_out` |
| An agent accepts only the session of its current nonce | seed 4: P2 |
| An agent whose session has ended gives it up | seed 3: liveness |
| An agent whose session is barred gives it up | seed 202: liveness |
| A report counts only for the live session | seed 3: liveness |
| A VM's status counts only from the live session | `report_of_an_ended_session_shows_no_readiness` |
| Only the live session can end itself | seed 67: P5 |
| The leader starts once the first entry of its term is applied | seed 5: liveness |
| An expiry is proposed again until it commits | `lost_expiry_is_proposed_again` |
| A silent session is expired when a revocation waits on it | `source_that_dies_during_its_handoff_is_expired` |
| A silent session is expired when a new agent waits on it | `duplicate_agent_gets_a_session_only_after_the_first_has_expired` |
| A session that still renews is not expired for a new agent | `duplicate_agent_gets_a_session_only_after_the_first_has_expired` |

## Acknowledgement

| Removed rule | Caught by |
|---|---|
| A host with a staged grant is a holder | seed 0: P2 |
| A host with a revoked grant is a holder | seed 0: P2 |
| A change waits for every holder | seed 5: P2 |
| A policy change waits for earlier detachments of the policy | seed 4: P2 |
| Deleting a VM detaches its policies | seed 58: P2 |
| Changes are tracked independently | `silent_host_stops_within_a_lease_and_delays_only_its_own_changes` |
| Voters keep the holders until the change is acknowledged | seed 30: P2 |
| A retry with the same idempotency key waits for the first revision | seed 22: P2 |
| A policy write that is a no-op waits for the current version | seed 7: P2 |
| A VM write that is a no-op waits for the current version | seed 4: P2 |
| A bulk load waits for the changes that its no-ops repeat | seed 16: P2 |
| An ordered write is refused unless its predecessor was accepted | `request_is_refused_unless_its_predecessor_was_accepted` |
| A log entry carries its predecessor | `request_is_refused_unless_its_predecessor_was_accepted` |
| An idempotency key answers only the request that first used it | `a_flood_of_requests_does_not_evict_the_key_of_another_author` |
| An evicted idempotency key is retained | `a_flood_of_requests_does_not_evict_the_key_of_another_author` |
| A snapshot holds the retained idempotency keys | `a_flood_of_requests_does_not_evict_the_key_of_another_author` |
| A floor counts only once its fence has ended | seed 2: P2 |
| A committed expiry ends the wait for a holder | seed 1: liveness |
| A new leader waits for the recorded holders | seed 4: P2 |

## Grants, epochs and handoff

| Removed rule | Caught by |
|---|---|
| Epochs are not reused when a VM id is | seed 0: P1 |
| `PrepareMigration` needs a single active grant | seed 1: liveness |
| `PlaceVm` is void unless `expected_epoch` is the newest | seed 1: P3 |
| An abort gives the source a new epoch | seed 1: P3 |
| A placement revokes the staged grant instead of removing it | seed 175: P3 |
| A cutover or abort is void unless its epoch is the staged one | seed 58: P3 |
| A repeated cutover or abort returns the first result | seed 11: P3 |
| The opposite decision is refused | seed 36: P3 |
| `DeleteVm` revokes every grant | seed 4: P2 |
| A deleted VM's grants stay, and block its id | seed 19: P2 |
| An expiry removes the active grant of a migrating VM | seed 7: P3 |
| A revoked grant without a session is removed | seed 1: liveness |
| A pending grant that stands alone becomes active | seed 0: liveness |
| A pending grant becomes active only when it stands alone | seed 0: P3 |
| An agent never reopens an epoch that it has released | seed 2: P3 |
| A staged grant opens only with a handoff | seed 0: P3 |
| A pending grant opens only with a handoff | seed 0: P3 |
| A handoff does not open a revoked grant | seed 158: P2 |
| A handoff does not reopen a released epoch | `late_handoff_does_not_reopen_an_epoch_that_the_target_has_released` |
| An agent releases an epoch that it sees revoked | seed 0: P2 |
| The hypervisor's release must name the staged epoch in the view | seed 125: liveness |
| The gate closes before the handoff is sent | seed 0: P3 |
| A source that has released does not hand off again on an abort | seed 1: P3 |
| A source that has not released hands off to itself on an abort | seed 4: P6 |
| A source hands off to the target | `agent_is_not_resumable_until_its_handoff_is_confirmed_or_has_timed_out` |
| The target opens only at the source's version or later | seed 394: P4 |
| A target that the log activates opens only at its view's version | `target_that_the_log_activates_never_opens_at_an_older_version` |
| An unconfirmed handoff times out | seed 1: liveness |
| A connection table that arrives after the source is retired is still merged | `lost_handoff_falls_back_to_the_log` |
| A source that lost its grant is recovered | seed 2: liveness |
| A source is not recovered while the target holds a handoff | `source_that_restarts_after_its_handoff_leaves_the_target_forwarding` |
| A recovery waits until the target has seen the source's grant removed | `source_is_not_recovered_on_a_report_from_before_its_handoff` |
| A handoff ends the admission of a source whose grant is removed | `retired_source_that_delivered_its_handoff_is_refused` |
| Staging waits until the source has reached the target | `staging_waits_for_the_source_to_contact_the_target` |
| A grant is retired only after its holder has seen the revocation | seed 3: P3 |
| The revocation is reported only once the handoff is confirmed or has timed out | `lost_handoff_falls_back_to_the_log` |
| A recovery does not wait for a target that has been silent for a lease | `source_that_restarts_during_the_precopy_forwards_again_and_either_decision_still_works` |

## Gates, connections and new histories

| Removed rule | Caught by |
|---|---|
| A report follows the gates that it describes | seed 0: P1 |
| A connection table never passes through a reused VM id | seed 527: P5 |
| A connection table is merged only into the epoch that it was sent to | `target_admits_a_revoked_source_only_for_its_own_newest_epoch` |
| A new history ends every session | seed 336: liveness |
| A new history jumps past every epoch | seed 3: P3 |
| A new history jumps past every version | seed 3: P1 |
| An agent discards the rules of an earlier history | seed 3: liveness |
| A fetched policy counts only in its own history | Redundant: a body answers only the fetch with its key, and the key's token depends on the history |
| A restored store waits until the old witnesses have left the old history | `a_recovery_is_verified_a_lease_after_a_witness_majority_and_once_every_host_has_reported` |
| A restored store waits out the leases of the old history | Redundant: each witness also reports how long its inherited approvals last (see the last row) |
| A suspended store opens no session | seed 3: P5 |
| A suspended store acknowledges nothing | `restored_store_waits_for_the_witnesses_that_renew_the_old_history` |
| A position that the log lacks stops the history | `store_stops_once_a_host_shows_a_lost_change_however_late` |
| A witness renews no position that the log lacks | `a_late_lost_session_gets_no_lease_and_stops_the_history_unless_its_host_is_verified` |
| An agent enters only an era that contains its position | `store_stops_once_a_host_shows_a_lost_change_however_late` |
| A recovery waits for every session | `a_recovery_is_verified_a_lease_after_a_witness_majority_and_once_every_host_has_reported` |
| A recovery outlasts the leases that the witnesses granted before it | `a_recovery_is_verified_a_lease_after_a_witness_majority_and_once_every_host_has_reported` |
| A relay aggregates no report of another history or era | `report_with_an_exception_or_with_news_is_never_reduced_to_a_confirmation` |
| A witness that started after a disk loss approves only once the log is verified | `host_whose_fence_was_lost_does_not_forward_again` |
| A recovery takes only a report or an expiry from a host | `host_that_was_unreachable_during_the_recovery_still_proves_the_loss` |
| An agent gives up a session that a verified log has lost | `agent_with_lost_entries_opens_a_new_session_if_its_host_was_verified_without_it` |
| A restored store waits out the old sets' leases, or the approvals that witnesses report | `restored_store_outlasts_the_last_approvals_of_witnesses_that_reach_it_late` |

## Floors and witnesses

| Removed rule | Caught by |
|---|---|
| A witness refuses a claim below the floor | seed 3: P3 |
| A floor never falls | `a_refused_renewer_retries_as_soon_as_it_meets_the_floor_and_stops_when_barred` |
| A fence waits for the witnesses' approvals to end | seed 2: P2 |
| A fence counts only the witnesses that hold the floor | `answer_from_before_a_floor_does_not_confirm_it` |
| A new floor needs new answers | seed 225: P2 |
| A fence needs a majority | seed 3: P5 |
| A fence needs every set | seed 9: P2 |
| A witness counts once in a fence | seed 3: P5 |
| A fence confirms only the changes up to its floor | `a_host_without_relays_costs_one_lease_and_keeps_its_session` |
| An expiry waits for the fence | seed 7: P5 |
| A witness remembers when its approvals end | seed 2: P2 |
| A shorter lease does not shorten the wait for an earlier approval | seed 155: P2 |
| A restarted witness waits out its predecessor's approvals | `restarted_witness_waits_out_the_leases_that_it_has_forgotten` |
| That wait is the longest lease that was ever configured | `restarted_witness_waits_out_the_leases_that_it_has_forgotten` |
| A restarted witness approves only once it is registered | `a_restarted_witness_needs_its_registration_and_assumes_the_longest_lease` |
| A witness ignores an older table | `late_floor_table_does_not_undo_a_fence` |
| A witness applies an update only to its base | `an_update_carries_only_what_changed_and_a_gap_or_an_older_one_is_ignored` |
| A renewal needs a majority | seed 5: P5 |
| A witness counts once in a renewal | `no_lease_outlives_its_fence_under_any_faults` |
| The approvals of a renewal come from one set | seed 27: P5 |
| A lease counts from when its request was sent | seed 6: P2 |
| A lease is the shortest that its witnesses approved | `witness_that_missed_a_shorter_lease_does_not_prolong_it` |
| An agent leaves a set that the view no longer has | seed 6: liveness |
| A replaced set is retired only once every session has left it | seed 461: P5 |
| A replaced set is retired only a lease after that | `fence_outlasts_the_last_lease_of_a_replaced_set` |
| No floor lies between a set's id and its installation | `a_set_is_installed_only_on_an_unchanged_table_and_a_stopped_set_approves_nothing` |
| A witness approves for a set only with the table of its installation | `a_set_is_installed_only_on_an_unchanged_table_and_a_stopped_set_approves_nothing` |
| No floor rises while the control plane may be what delays the hosts | `fleet_that_the_store_nodes_cannot_serve_keeps_its_leases_while_every_relay_is_down` |
| A host that stalls repeatedly gets short leases | `host_that_stalls_repeatedly_delays_changes_only_briefly_until_it_has_recovered` |
| A host that holds a longer lease than the present one is not silent | `host_that_still_renews_at_the_pace_of_a_longer_lease_is_not_silent` |

## Deferred work and busy relays

| Removed rule | Caught by |
|---|---|
| An agent's rules include its deferred edits | `edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer` |
| A graceful restart passes on the deferred edits | `edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer` |
| Deferred edits are applied before a fetch or a build is decided | `build_starts_from_the_deferred_edits_without_a_fetch` |
| Deferred edits are applied before the buffer is cleared | `rules_include_the_edits_before_a_replacement_that_is_being_fetched` |
| Deferred edits are applied at the agent's timer | `edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer` |
| An edit that does not fit the rules also discards the index | `edit_that_fits_the_index_but_not_the_rules_replaces_both_at_the_timer` |
| A bulk load places a new VM | seed 5: liveness |
| The pacing window shrinks while updates queue | `the_window_follows_the_rate_that_the_path_sustains` |
| The pacing window grows again | `the_window_follows_the_rate_that_the_path_sustains` |
| A deferred rebuild starts at the agent's timer | `rebuilt_index_catches_up_with_edits_that_were_deferred_during_the_rebuild` |
| A rebuild starts at once after many changed rules | `rebuild_does_not_wait_for_the_timer_after_many_changed_rules` |
| Narrower changes do not starve paced updates | `paced_update_is_sent_although_narrower_ones_are_always_due` |

## Chains of effects, and bodies

| Removed rule | Caught by |
|---|---|
| An effect is applied only after its predecessor | seed 4: liveness |
| An effect is applied only once | seed 2: P4 |
| An effect of another history or era is ignored | `effect_of_another_history_or_era_is_ignored` |
| A whole state that is older than the view is ignored | seed 2: P4 |
| A whole state removes the VMs that it does not list | `whole_state_closes_the_gates_that_it_omits_unless_it_is_late` |
| The gates and tables of one effect are published before the next | `update_that_removes_a_vm_and_stages_it_again_leaves_it_a_connection_table` |
| Each effect names its predecessor | seed 1: P1 |
| A relay passes the predecessor on | seed 1: P1 |
| A session's end breaks the chain | `chain_ends_with_its_session_and_at_its_length_limit` |
| A node that starts from a snapshot assumes that every host has a later effect | seed 214: P1 |
| A policy's edit goes to every host that uses it, also in a bulk entry | seed 3: P2 |
| A retransmission takes the other route | `change_takes_the_other_relay_before_anyone_notices_a_failure` |
| A retransmission is repeated until the host is current | `retransmission_has_every_effect_that_the_host_lacks_and_no_other` |
| A new route resumes the host | seed 5: liveness |
| A leader that reaches no relay hands over | `leader_that_reaches_no_relay_hands_over` |
| A store node serves the version that the key names | seed 5: P2 |
| A body's key names its era | `a_reused_revision_has_another_body_key_than_the_lost_one` |
| A body answers only the fetch with its key | seed 407: liveness |
| An unanswered fetch is repeated | seed 1: liveness |
| A host gets its whole state where its chain is incomplete | seed 4: P6 |
| An effect that is not confirmed is sent again | `change_takes_the_other_relay_before_anyone_notices_a_failure` |
| A fetch leaves a relay that answers only pings | `fetch_leaves_a_relay_that_answers_pings_but_reaches_no_store_node` |
| An effect is also sent again if its entry has left the effect log | `effect_whose_entry_has_left_the_effect_log_is_replaced_by_a_whole_state` |

## Staged writes

| Removed rule | Caught by |
|---|---|
| A commit is void if its base has moved | seed 3: P3 |
| A commit is void unless the chunks have its digest | seed 5: P2 |
| A prepared upload takes no further chunk | seed 5: P2 |
| A freed upload cannot be committed | `upload_that_is_not_committed_whole_changes_no_gate` |
| A new term frees the uploads of the old one | `upload_is_void_after_an_edit_of_its_base_or_an_election` |
| Prepared rules decide no packet | seed 29: liveness |
| A version takes only the prepared body that its commit names | seed 2: panic |
| A store node serves only the upload that the key names | seed 2: panic |
| A substituted version is no prepared body | `host_that_missed_or_could_not_fetch_a_preparation_builds_after_the_commit` |
| The holders of an upload are derived at its commit | seed 6: P2 |
| A commit uses the prepared index | `prepared_upload_is_enforced_without_a_build_after_its_commit` |
| A preparation waits for the hosts' indexes | `prepared_upload_is_enforced_without_a_build_after_its_commit` |
| A preparation does not wait for a silent host | `preparation_does_not_wait_for_a_silent_host_which_builds_afterwards` |
| A host whose prepared body is gone fetches the version | seed 8: liveness |
