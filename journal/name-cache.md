# One name cache for every role

## Problem

Three places resolved names, each in its own way. Links resolved under the handshake's timeout and kept nothing, the lease socket had a cache that no successor got, and the IPFIX output blocked in `getaddrinfo`.
Each failed when a name server did ([links](bugs/bug-failed-name-server-blocks-links.md), [reloads](bugs/bug-reload-with-slow-dns-expires-lease.md), [IPFIX](bugs/bug-dns-outage-loses-ipfix-records.md)).

## Decision

`epochwall-names` has one cache for each process. A lookup runs on its own thread, at most one for each name, and its answer is kept even if no caller still waits.
It is a crate without a runtime, because the datapath depends on the flow log and should not depend on TLS.

| Caller | Starts a lookup | Waits for it |
|---|---|---|
| A link | At each attempt | Without addresses, until it ends. Otherwise until 100 ms after its start |
| The lease socket | Every 30 s, or every second while the witness does not answer | Never |
| IPFIX | With each template, once a second | Only without addresses |

| Option | Verdict |
|---|---|
| A fixed lifetime for links' addresses | A moved node would be unreachable for that time, although DNS works. The wait of 100 ms keeps the old behavior with a prompt name server |
| A resolver library with TTLs | It would bypass `nsswitch.conf`, and so behave differently from every other program of the machine |
| Racing whole handshakes to a name's addresses | A peer would see two links of one node, and could keep the one that is dropped. Only the TCP connections race, and an address whose handshake fails is demoted |
| Forgetting a name that no longer exists | `std` does not tell that error from a timeout. A stale address is harmless to links, which verify the peer's certificate |

None of these was built or measured. The check of stopped nodes in `store restore` still resolves directly, because it must not use an old address.
