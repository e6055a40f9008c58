# A failed takeover claimed a revision

**Found by** the independent fencing tester, a model.

**Symptom.** A target forwarded under an old version for 1 s after `200 enforced`.

**Cause.** The successor sent lease requests before its commit point. It has only the newest rules, so it claimed a revision that the running
agent, which then continued, did not enforce.

**Fix.** Before the commit point the successor only builds indexes and publishes gates to its own suspended workers. Every other action waits,
including any that is added later.

**Test.** `successor_without_enough_descriptors_fails_before_it_has_acted_or_else_serves` observes the write of the session secrets, which waits in
the same queue as the lease requests. The case `failed_takeover_acknowledges_unenforced_change` observes the claim itself.

**Cost.** The successor's first renewal follows the commit point.
