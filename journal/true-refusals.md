# Refusals that hide a change

**Problem.** A repeat could get 404 although its first attempt had committed, or while a host still forwarded. Every write path was read for the same kind of fault.

| Path | Fault | Now |
|---|---|---|
| A tenant's `PUT` of a VM | The handler refused before the key was looked up: 404 after a deletion, 403 after an operator's edit | The checks are in the entry (`EditVm`) |
| `DELETE` of a VM or policy, without a key or with a stale `If-Match` | 404 or 412 while the deletion was unenforced | It waits for that deletion |
| `PATCH` of a policy without a key | 422 "no such rule" while the removal was unenforced | The refusal waits; at the timeout it is 409 `change-pending` |
| A repeated bulk load | `enforced` without waiting for the placement that it repeats, or for a VM whose migration had lost its source | It depends on the placement, or is refused |
| Revoking a certificate | `enforced`, although no node confirms it | `committed` |
| A large write's invalid patch or quota | It is found outside the log | An entry that changes nothing asks the log first |

Two designs were rejected on paper. Making a repeated deletion a no-op in the state machine would answer 200 or 404 depending on when the log records the
acknowledgement; the leader's own table does not. Answering a held refusal with 504 `committed` would tell a caller that its invalid patch had been applied.

A 412 for a repeated conditional `PUT` without a key is unchanged: it claims nothing about the hosts.

**Operator policies.** Refusing to attach `<tenant>.*` as an operator policy would break the interface, and protect no existing attachment, so the tenant's write is
refused instead. A bulk load stays an unconditional put by default, because a stale item cannot be told from an intended one; it gained patches and conditions.
