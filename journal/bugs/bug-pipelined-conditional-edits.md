# Pipelined conditional VM edits escaped their charge

- **Found by** the independent tester of the clients, a model.
- **Symptom.** A tenant sent 180 edits with `If-Match` together with an attachment of 131,072 references. All were admitted, and every replica computed the VM's version for each under its lock, for 5 to 9 s in all.
- **Cause.** An edit was charged for the state at its arrival, before the pacing and the wait for its predecessor.
- **Fix.** The charge is computed just before the proposal. Entries that are queued ahead can still raise the cost, so a tenant has at most 8 conditional VM edits between charge and application. A dropped request keeps its permit until a later entry is applied.
- **Tests.** `conditional_edits_that_arrive_before_an_attachment_*`; the case `pipelined_conditional_writes_stall_store`.
- **Cost.** A tenant commits at most 8 conditional VM edits per commit latency. That they also waited behind staging edits was [a regression](bug-staging-holds-edit-permit.md).
