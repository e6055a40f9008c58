# Verdicts on restores, release 0.5

## The first reconciliation does not name a cut-off host that joined after the backup

**Fixed** if a relay that served the host still runs, as the checklist prescribes, or if the host reaches the store: [journal](bug-reconcile-omits-new-host.md), also for a host that [joined again](bug-reconcile-omits-rejoined-host.md).

**Open** for the first run if the host is cut off and all of its relays have restarted. Take two runs with one backup: in one a host joins, gets a VM and is cut off, and in the other it never exists.
The backup is the same file, and the other hosts can have received the same messages. Every node that has spoken to the host has lost its memory or its site. So every input of the restored store is equal,
and it cannot name the host in one run without naming it in the other. The harm is bounded: the host has no session, so it forwards nothing, and its return reopens the review.
An independent tester, a model, has noted that this argument assumes the present messages: the leader could tell a few other hosts of each joining, as it does for revoked tokens. That was not tried.

## A restore loses the revocation or rotation of a certificate

**Fixed** if any surviving node knows the revocation. A server's list is committed again by itself. A host's is listed by `cluster reconcile`, and the sessions are now [held](bug-restore-admits-revoked-host.md) until the operator releases them, two steps later.
Until that run, a revoked certificate can still open a link to a server that has lost its list, but a host gets no session, no rules and no lease with it.

**No fix can exist** if no surviving node has learned of it. The restored store then has the same inputs as after a history without the revocation, in which the certificate must work.
That is the loss of later writes by a restore, which release 0.3 already stated. A rotation is lost until its node reports the new certificate, because only the log records it, which is a choice of the design; step 7 of the checklist repeats it during the hold.
