# Source revisions, unplacing, and one token for all tenants

**Problem.** A cloud's network service writes from several workers. Worker A reads a group with rule R. Worker B deletes R, and gets `enforced` for a write that changes nothing, because R had not arrived yet.
A's write then installs R. `If-Match` does not stop it, because B's write made no version.

## Ordering

| Option | Verdict |
|---|---|
| A version for every write, also without a change | It would wake every host for nothing, and A could still read the version after B's write |
| One lock for each group in the caller | A paused holder writes late all the same |
| The caller's counter in the policy's or VM's record | Hosts would get it, and a deletion would lose it |
| The caller's counter in a table of its own, checked when the entry is applied | Chosen. One check covers single writes, uploads, batches, transactions and bulk loads. While the table is empty, a write pays two comparisons |

- **A patch names its base.** Patch 7 could otherwise overtake revocation 6, which would then be discarded as stale. The base defaults to the value before, which is exact too.
- **A deletion of a missing id succeeds,** because it may have overtaken the creation. Its record lasts 2 hours on the request clock, which is twice the longest request and never runs ahead of real time.
  A tenant could add 1.4 million in that time at its default rate, so their number has a limit.
- **A stale refusal waits** for the acknowledgement of the write that superseded it. The caller reports success for it.
- **A request names the history and era.** A restore lowers the stored values, so a delayed write would pass. Requiring that from the start was rejected: a cluster that has lost nothing needs no such proof.
- **A tenant cannot number a VM.** A great value would make each write of the orchestrator stale, which it takes for success.
- **A write that only raises the value is its own revision,** with the content's version as its prerequisite. Returning the old version would have left it out of the audit trail.

## Unplacing

It advances `latest_epoch` without a grant. With the old epoch, a delayed `place` would open a gate after the caller had been told that none is open.

A placement asserts that the guest starts, and so opens without a gap. An unplaced guest may only have lost its NIC, and its host has dropped the table. Its reply in a revoked UDP flow would then open an outbound one.
So the placement after an unplacement arrives like a migration without a table. Keeping the table on the old host was rejected: nothing says when to free it, and the next host is often another.

## The delegate

| Option | Verdict |
|---|---|
| A tenant token for each project, created by the service | The service would need an operator token |
| The tenant from each id's prefix | A transaction's ids are in its body, which is read after the rate limit |
| A header that makes the request exactly a tenant's | Chosen. No check of a tenant's rights or quota is written twice |
