# A rolling restart of the witnesses made live hosts silent

**Found by** an independent tester, a model.

**Symptom.** A host with 4.7 s of its lease left was `silent`, and could be removed. A migration's target that ran the guest lost its gate to the source.

**Cause.** A witness reports no approval for a host that its own process has not approved, and the leader counted that report as complete.

**Fix.** A report is complete only once its witness has run for the longest lease, which its status already states. While too few are, a host without a recent approval is `unknown`,
no source is recovered for a silent target or a missing handoff, and no zone counts as cut off for a lack of renewals. The approvals in such a report still count.

**Rejected.** Reporting the age of the process for such a host: a dead host would be `live`, a restarted store node would count every host as a user of its set, and a witness of 0.4 would keep the bug.

**Tests.** `restarted_witnesses_make_no_renewing_host_silent_and_find_a_stopped_one_within_a_lease`, with the mutations in `witness-restarts.toml`; the case `witness_restart_makes_live_hosts_silent`.

**Cost.** For one lease after a majority of a set has restarted, a dead host is `unknown`, and the recovery of its migrations waits. Fences are unaffected.
