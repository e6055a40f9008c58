# A late table lacked rule versions, and the saved ones cost too much

**Found by** a developer, a model, as the remainder of [the saved versions](bug-restart-reopens-revoked-flow.md), and by the independent tester of that fix, a model.

**Symptoms.** While a table was late, a revoked UDP flow reopened if its version was the oldest of 33, or had a large policy and the agent restarted. Two were regressions: a version that was saved without its large `deny` dropped permitted flows, and 32 edits of the policy of 150 staged VMs made every takeover of their target time out.

**Cause.** A table did not know what its record lacked. It took a part of a version for the whole, and each VM saved and indexed up to 32 times 32 KiB.

**Fix.** A version is saved whole or not at all, and all of a table's share 8 KiB. One more slot has the first version that is not saved, and the blocks of 2,048 destination ports that any version's `allow` rules name, by direction and protocol. If the process lacks the index of an unsaved version, a packet that may be a reply from those ports is dropped unless the current rules allow its request. So a restart without a change drops nothing. A handoff clears the record before its gate opens.

**Rejected, by reading.** Counting a gap as "allowed anything" would also cover a version that the target never indexed. But any change while a staged target is down is such a gap, `a_cluster_keeps_its_promises_under_faults` kills a target at the release under continual changes, and its checker takes each drop of a permitted first packet for a broken P2. A wider form of that rule had failed the test 4 times in 4. It was not built again. [A narrower rule](bug-target-misses-rule-version.md) came later.

**Tests.** The datapath's `saved_rules`. Cases: `small_policy_is_not_saved`, `saved_version_without_deny_drops_new_flows`, `saved_versions_block_takeover`, `staged_edits_stall_host`.

**Cost.** Availability: with a late table and a missing version, a new UDP flow from a port in those blocks, to a peer that may not open it, is dropped until the table arrives, for at most 180 s after the source's fence. A rule that admits every port from some peers covers every port for all of them. Other protocols without an entry are treated alike. Each index build reads the rules once more, which was not timed.
