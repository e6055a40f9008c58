# The path of an API request

## Problem

Any store node must serve any request, a write must take effect once across leader changes, and the answer must never claim
more than is known. The path is also part of the headline latency, whose goal is 2 ms at the median.

## Where a request runs

| Option | For | Against |
|---|---|---|
| Redirect to the leader | No proxy code | Clients drop `Authorization` on a redirect to another host, and every client must handle a leader change |
| Parse on the follower and forward the command | Parsing is spread over the nodes | A second RPC for writes, waits and each status read |
| **Forward the HTTP request** | One mechanism; handlers are written for the leader alone | The leader parses everything; one more hop |

Reads go to the leader too. A follower could serve them after a read barrier, but host and change status exist only in the
leader, and the client follows the `Epochwall-Leader` header anyway.

Medians of 3,000 interleaved requests from Python, release build, three stores on loopback, machine at a load average of 44:

| Request | Time |
|---|---|
| `/healthz`: the client, TLS and HTTP alone | 302 µs |
| `/v1/changes/1`: also the token, parameters, dispatch and a watch | 241 µs |
| The same through a follower | 426 µs |
| `GET` of a VM, which adds a quorum round | 625 µs |
| One-rule `PUT` until committed | 1,743 µs |
| One-rule `PUT` until enforced | 1,899 µs |
| The same through a follower | 2,269 µs |

The API's own work is below the noise (`/healthz` ran right after an idle wait, and came out slower), and the commit is
three quarters of a change. So the path was not tuned further. A small request stays on its connection's task from the first byte
to the reply. Bodies over 16 KiB, lists and large replies move to blocking threads; that threshold was chosen, not measured.

## What a failure may say

The node that took a request repeats it after a leader change. It generates an idempotency key if the caller sent none,
because otherwise a repeated `PATCH` would be refused as a duplicate of itself.

- 503 must mean "nothing changed", or callers will treat a committed write as failed. So once an attempt may have reached a
  log, the node keeps trying until the caller's timeout, and then answers 504.
- That would hold a failover client for 30 s on a node that is cut off but healthy. Probing `/readyz` from the client was
  rejected: with every node unready, each abandoned attempt would turn a clear refusal into "unknown". Instead the client
  sends `Epochwall-Failover`, and gets an early 503 that carries the `state`.
- A 429 on a repeat is never returned, and a 401 carries the earlier `state`: neither consulted the log.
- A forwarded request names the term that it is meant for. A paused leader that wakes up would otherwise pass it on to its
  successor, after the sender may have reported a refusal.

Eight writers added unique rules through a follower, without keys, while the leader was paused twice and then killed. All
10,296 writes returned 200, the policies held exactly that many rules, and the slowest write took 0.57 s.

A first version also confirmed leadership every 500 ms during each wait, in case a cut-off leader never learned that it was
deposed. The consensus layer steps down by itself after 0.9 s, so that was removed.

## Smaller decisions

- **Unknown query parameters are refused**, since ignoring `?dry_run=true` would apply the change. The permitted names come
  from the OpenAPI document, so the two cannot drift apart.
- **A body must start with `{`.** Serde also fills a struct from an array, so `[[]]` would have emptied a policy.
- **A repeated token creation is 409.** Deriving the secret from the caller's token and the idempotency key would make it
  repeatable, but a leaked and revoked operator token would then reveal the tokens that it had created.
- **Fencing names the session.** A repeat after a leader change could otherwise hit the host's next session.
- **A revision before a restore is 410.** Any revision below the current one and not awaited counted as enforced, which was
  wrong for the changes that the backup lacked.
- **The access test enumerates the OpenAPI document**, so a new operation fails it until its roles are listed. It found one
  handler that parsed its body before checking the role.
