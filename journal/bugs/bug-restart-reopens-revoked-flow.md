# A restart forgot the rules under which a late table has flows

**Found by** a developer, a model, as the remainder of [bug 43](bug-043-late-table-keeps-revoked-flow.md).

**Symptom.** A UDP flow's rule was removed while its migration's table was late. After a restart, a takeover or another migration, the guest's next datagram reopened the flow as outbound.

**Cause.** The earlier rule versions were indexes in one process's memory.

**Fix.** A host whose table may be late saves each version from the staging to the end of the source's grant, also the current one, which can be superseded while the agent is down. The encoded rules lie in the entry array, like [evicted flows](bug-evicted-flows-are-forgotten.md), so the table's file and exports carry them, and an import indexes them again.

**Rejected.** A summary of the removed `allow` rules misses a revocation by a new `deny`, and drops flows that a `deny` had always shadowed. A label is rewritten at each change of the view, and does not reach the next host.

**Tests.** The datapath's `saved_rules`, the simulation's `target_saves_each_version_from_the_staging_to_the_end_of_the_sources_grant`, and `restarted_agent_knows_the_rules_under_which_a_late_table_has_flows`. Case: `restart_reopens_revoked_udp_flow`, also with `--take-over` and `--move`.

**Cost.** Each edit of a policy of up to 1,024 rules is applied once more, to a copy beside its index. A staged or late VM encodes up to 32 KiB at each change, and keeps up to 2 MiB. While a table is late, a packet without an entry takes up to 32 more searches. None of this was timed.

**Later.** [A summary of the missing versions](bug-missing-rule-versions.md) replaced these limits and costs. A version that the target has missed has [its own fix](bug-target-misses-rule-version.md).
