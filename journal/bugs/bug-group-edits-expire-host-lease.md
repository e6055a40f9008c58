# One tenant's VM edits made a host drop every tenant's traffic

**Found by** an independent tester, a model.

**Symptom.** With 3,200 policies that name the same 16 groups, 90 edits a second let the host's lease expire for 14 to 45 s.

**Cause.** Each effect replaced each group in place once for each policy that names it: 51,200 replacements. The agent fell behind until its floor was beyond it.

**Fix.** One event makes at most 2,048 replacements. The users of further dependencies become outdated, and the existing turns give each one rule version for all effects so far.
A set whose policies are all retired is remembered, so that its next edit visits none of them.

**Rejected.** Charging the write in the store for the policies that name its groups: the removal of a member is a revocation, and must not be refused for what other policies name.

**Tests.** `edits_of_a_set_that_many_policies_name_are_coalesced_and_reach_every_gate`, with the mutations in `replacement-limit.toml`; the case `group_edits_expire_host_lease`.

**Cost.** An edit beyond the limit rebuilds its gates, and later changes on that host wait for one round of turns.
