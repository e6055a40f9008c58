# A late table did not know that its agent had missed a rule version

**Found by** two developers, models, as remainders of [the missing versions](bug-missing-rule-versions.md) and of [the turns of staged VMs](bug-edits-of-staged-vms-expire-lease.md).

**Symptom.** A rule came and went while a staged target was stopped, or between two rebuilds of its gate. If the table was then late, the guest's reply reopened the revoked UDP flow.

**Cause.** The table heard only of versions that the agent had indexed, and took the absence of a version for the absence of a change.

**Fix.** A version that the agent did not index is missing, and [the summary of the changes](bug-unrelated-edits-drop-queries.md) says what it can have allowed.

| How the version was missed | What it counts for |
|---|---|
| It was merged into a later one, or superseded before its build, and edits followed | The ports of the `allow` rules that those edits removed, and of the next indexed version |
| The same, but a change of the VM's policies or a policy that is fetched whole followed | Also every port below 32,768, and the protocols without ports |
| A whole state has a newer version, or a new process starts beyond the revision that its table covers | The same |

Only a late table drops for that. A handoff clears the summary before the gate opens.

**Open.** In the last two rows, a rule for a port above 32,767 goes unnoticed unless a known version names its block: `stopped_target_misses_rule_version --ephemeral-port`. The bound is a choice and no proof: the guest's packet from such a port looks like any DNS query.

**Tried and failed.** Counting every port was rejected [before](bug-missing-rule-versions.md): it drops every new UDP flow of a restarted target until the table arrives, which the history check takes for a broken P2.

**Not built.** The store could keep the same summary for each open migration, and send it with the VM's view. That would close both this remainder and the dropped queries. It needs replicated state, a record that outlasts the fence, and room in a message that release 0.2 reads. The retained versions of the policies are not enough, because the store keeps no earlier list of a VM's policies.

**Tests.** `late_table_knows_a_version_that_a_deferred_target_skipped`, `late_table_knows_that_a_whole_state_has_merged_versions`, `a_skipped_version_counts_for_what_the_next_change_can_have_removed`, `a_change_that_no_process_has_recorded_is_unknown`, `another_hosts_summary_hides_no_gap`, `new_process_reports_its_first_version_if_that_follows_the_staging`. Cases: `stopped_target_misses_rule_version`, also with `--attach`; `healthy_source_needs_no_rule_history` shows that a migration with a handoff drops nothing.

The first test demanded the skipped version's index, and now demands its ports. The first case took a forwarded packet from port 5001 for the open gate. That port is now dropped, so it uses 40000.

**Cost.** Availability, for at most 180 s after the source's fence, or 600 s for a protocol without ports, and only while the table is late. In the last two rows, a new flow whose reverse direction the rules deny is dropped if it is from a port below 32,768 (NTP, some resolvers), of a protocol without ports, or from a block that an `allow` rule names. A target that is reloaded from release 0.2 after a change is in the last row.

**Found by** an independent tester of this fix, a model, and open. The cost applies to any VM and to both directions (`gap_drops_flows_of_any_vm`, expected to fail); the fix stays, because the old bug forwarded a revoked flow.
The fix's author had moved the case's gate probe from port 5001 to 40000, which hid those drops. A late table that moves on from the unreleased build 895b4a73 is read as having no revocation, so a revoked flow can reopen.
Release 0.2 exports no summary and is not affected. That find has no case here, because it needs that build.

**The record check at 01548517 fails.** An independent tester's checker, which was clean at 895b4a73, judged random loads under faults. Its first four records had 487 permitted UDP probes from port 4000 dropped, in the samples
after faults of the VM's host, and 13 answers of `explain` that named such a drop, some for TCP. By reading, this fix's cost explains them, and a SYN still passes; none was traced. One more report, a staging that was
confirmed while its source was stopped, was not traced either. Those records had no lost write, false acknowledgement of a rule change, second forwarder or wrongly allowed packet.
