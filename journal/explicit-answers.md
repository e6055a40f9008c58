# Only an explicit answer outranks a host's claim

After a restore, reconciliation proposes what the hosts held, except where a request has decided otherwise since. Release 0.4 inferred some decisions from values:
a field that differed from the backup's was decided, and so was everything under a `PUT`. Testers, which are models, showed four ways in which a value from the backup then passed for a decision.

## The rule

A part counts as decided only if a request gave its value. The parts are each field of a VM, its placement, each NIC's existence and fields, the list of fleet policies, and each scope.

| Request | What it answers |
|---|---|
| A `PUT` of a VM | Every field that it cannot omit. A NIC's `network` and `policies` only if given |
| A whole list of NICs in a patch | What differs from the list before, because a client must copy the rest. A `network` or `policies` if given, because those can be omitted |
| A split of the shared list | The form. The copies are as answered as the list was before, and only against a claim that shared its list too |
| A write of the fleet's list | The list, and the scopes if it has `scopes`. With `If-Match`, only the scopes that it changes: the command reads and copies the others |
| The same with a timeout | Nothing until it is confirmed. The revert restores the earlier answers |

| Rejected | Why |
|---|---|
| Recording every NIC's field when a list is written | The same result as the stored list from before the first edit, which old logs need anyway |
| A header that marks a whole fleet write | The command of release 0.4 would still copy scopes unnoticed. `If-Match` already tells a write that follows a read |
| Counting a write of the shared list for every NIC | Its author may know the VM with a list for each NIC, and expect the others to stay |

## The model

`reconciliation/random_writes.rs` gives the same random requests to a restored store and to one that has lost nothing. It has no notion of answers, so it does not repeat the implementation.
If reconciliation lists nothing, or its unblocked difference is applied, the two must be equal. A blocked difference must have the model's values apart from the lists, and the advised `PUT` must end it.
It runs 20,000 seeds for VMs and as many for the fleet's list.

Writing it showed that an edit of a NIC whose removal was lost kept the backup's other fields. Running it showed that a second split overwrote the record of the first (seed 2409 at the time).
Two sequences mean different things in the two stores, and are left out or checked less: a NIC that is added after a split which found no NIC, and the lists of a blocked VM that changed its tenant twice. In neither does a value of the backup outrank a lost one.

When in doubt, the merge lists a VM as blocked. That includes the networks that a `PUT` gave under release 0.4, which recorded no answer for them.
