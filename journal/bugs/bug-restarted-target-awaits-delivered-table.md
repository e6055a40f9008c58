# A target that was replaced after the handoff awaited the delivered table

**Found by** the independent tester of the packet fixes, a model. A regression of the fix for bug 43.

**Symptom.** For 16 minutes, the removal of an ingress rule cut UDP flows that the guest had opened.

**Cause.** The new process listed the source again from its view. After a restart that overrode the table's label; a takeover from release 0.2 has no label.

**Fix.** The label now decides after a restart (see `bug-restarted-target-keeps-connections.md`). Without one, an epoch that is permitted before the log has activated it has had its handoff.

**Tests.** `successor_of_a_released_agent_awaits_a_table_only_before_the_handoff`.

**Cases.** `restarted_target_awaits_delivered_table`, also with `--take-over`.

**Cost.** None.
