# Three repairs of uncertain tables drop permitted flows

**Found by** an independent tester of those repairs, a model. Each was a regression against 03b7f7b and release 0.2. The repairs stay, because without them revoked flows pass.

| Case | Cause | Left to try |
|---|---|---|
| `unrelated_edits_drop_queries_of_late_table` | The summary of missing versions has the ports of every `allow` rule, also of the current ones, for any peer. Nothing records whether an edit could revoke anything | [Fixed](bug-unrelated-edits-drop-queries.md), except after a change that the target has missed |
| `crash_of_empty_host_cuts_flows` | An empty runtime directory counts as a lost one, and each start dates that loss anew while the host has had no VM | None: a marker file has since [fixed it](bug-crash-of-empty-host-cuts-flows.md) |
| `flood_after_reload_drops_flows` | A table records its rule version only from its first eviction on, so an imported one records a change that matches every flow | [Fixed](bug-flood-after-reload-drops-flows.md), except after a detachment |

The tester also judged two changed tests weaker. `small_policy_is_not_saved` probes another port, because the first bug drops its original one. `history_load.py` infers a skip from the versions that it judges, and does not require a recovery.
