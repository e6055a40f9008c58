# Verdicts: flows whose entries are missing

| Item | Verdict | Evidence |
|---|---|---|
| The record of evicted flows does not move with the table; short flows and an import's evictions leave none | Reproduced and [fixed](bug-evicted-flows-are-forgotten.md) | Run: the datapath's `evicted_flows`, and the cases |
| An eviction drops permitted outbound flows from its port | Fixed, except after a revocation with a saturated filter, which is a known issue | Run: `eviction_drops_permitted_outbound_flow`, `outbound_flow_between_many_evicted_flows_is_forwarded` |
| "A full table never evicts a stream" | No fix that also admits new flows | Read: a forged stream has the same packets as a real one. A table that evicts none is blocked by `forged_udp_streams_fill_table`, and exact keys outside it are only a larger table |
| A restart, takeover or move forgets the earlier rule versions | Reproduced and [fixed](bug-restart-reopens-revoked-flow.md) within limits, which are known issues | Run: `restart_reopens_revoked_udp_flow` in three variants |
| A late table confirms an origin whose entry has expired | Reproduced and [fixed](bug-expired-late-entry-confirms-origin.md) | Run: `expired_late_entry_confirms_wrong_origin` |
| A to B (late) to C, and an abort back to B, loses A's table | Fixed earlier | Run in the simulation: `late_table_is_admitted_after_the_vm_has_left_and_returned` |
| Late entries that arrive in a return's staging are lost at its abort; a staged host forgets to pass them on | Reproduced in the simulation and [fixed](bug-staging-ends-relay.md) | Run in the simulation only |
| After a return, two hosts await each other until the original deadline | Not changed | Read: it admits nothing, and only makes new flows need both rules for longer |
| A table that a crash or a restore has lost counts as complete | Reproduced for a crash, and [fixed](bug-lost-table-counts-as-complete.md) | Run: `flow_that_may_continue_one_of_a_lost_table_ends_with_its_ingress_rule`. The restore too: `table_counts_as_lost_after_a_restore_of_the_store` |
| The same after a cold move | Refuted | Read: the guest has restarted, so its first packet does open a flow |
| The same after `MergeFailed` | Fixed with the evicted flows | Run: `an_import_into_a_smaller_table_records_the_flows_that_it_evicts_or_rejects` |
| A late table counts for a new tenant after a restart or a further move | Reproduced for a takeover, and [fixed](bug-late-table-counts-former-tenant.md) | Run: `late_entries_do_not_count_for_a_tenant_that_got_the_vm_before_a_restart`. The move is only read |
| The tests of a change of tenant may pass without their fixes | Refuted | Run with each rule removed: `figures_are_inherited_only_from_a_host_that_had_the_change_of_tenant`, `late_entries_of_a_former_tenant_are_marked_at_their_import` and `connections_of_a_former_tenant_stay_marked_in_a_copy_until_they_expire` fail |
| A SYN against a moved entry keeps the old origin | Reproduced in the datapath, and [fixed](bug-reversed-entry-keeps-origin.md) | Run: `connection_that_reverses_a_moved_entry_ends_with_its_own_rule` |
| A move forgets the VM's last acknowledgement | Reproduced and [fixed](bug-move-forgets-acknowledgement.md) | Run: the case `move_forgets_last_acknowledgement` |
| A late table lacks the 33rd version, or a large or shrunken policy | Reproduced and [fixed](bug-missing-rule-versions.md) | Run: the datapath's `saved_rules`, `small_policy_is_not_saved` |
| A saved version without its large `deny` drops permitted flows | Reproduced and [fixed](bug-missing-rule-versions.md) | Run: `saved_version_without_deny_drops_new_flows` |
| Saved versions block a takeover | Reproduced and [fixed](bug-missing-rule-versions.md) | Run: `saved_versions_block_takeover` |
| A version that the target never indexed | Reproduced and [fixed](bug-target-misses-rule-version.md), except for a port above 32,767 in a change whose content the target lacks, which is a known issue | Run: `stopped_target_misses_rule_version` in three variants |
| Four ways in which a lost table counts as complete | Reproduced and [fixed](bug-table-loss-is-forgotten.md) | Run: `table_loss_is_forgotten` in four variants |
| A late record undoes a reversal | Reproduced and [fixed](bug-late-record-undoes-reversal.md) | Run: `reversed_connection_keeps_old_origin` |
| A flow that was revoked before its table was lost reopens | Reproduced and [fixed](bug-revoked-flow-of-lost-table-reopens.md) within limits, which are a known issue | Run: `revoked_flow_of_lost_table_reopens` in four variants |
| A restarted source confirms the origin of an expired entry | Reproduced and [fixed](bug-expired-late-entry-confirms-origin.md) | Run: `restarted_source_confirms_no_origin_of_an_expired_entry`, and the case `restarted_source_forgets_expired_entry` |
