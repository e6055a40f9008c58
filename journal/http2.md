# HTTP/2

## Problem

A write waits for its hosts, and HTTP/1.1 needs a connection for each waiting write. At 10,000 changes/s a stall of 100 ms opens 1,000 connections, and
a failed host would need 50,000. The handshakes prolong the stall: opening connections took 24% of an overloaded driver. A follower opened as many again to forward them, and read
its CA file for each request.

## Design

| Question | Options | Choice |
|---|---|---|
| Which requests share a connection | All; those that wait for hosts | The latter, with bodies of up to 64 KiB. A transfer would fill the shared socket's buffer ahead of writes and probes, and an unread backup would hold the connection's window |
| Servers of 0.3 | A flag; ALPN | ALPN. The same pool then falls back to HTTP/1.1 |
| A connection that was cut off | Short ping timeouts; retire it | Retire it when probes time out, and on a follower at each new term. A short timeout would fail every outstanding write of a leader that is only slow. Pings with a timeout of 10 s remain, for a firewall that forgets one connection |
| The memory of anonymous streams | A low limit for each connection; stop reading; a limit for the node | The last. A client's first burst precedes its first checked token, and a server that stops reading also misses the window updates that would free it. The largest holder loses a connection |

A stream counts until its last byte has left the HTTP layer, because a client can keep a response there by withholding its window.

## Result

`bench fleet --swarm --hosts 10 --scenario region --phase narrow,changes=N`, for 4 s on eight cores of a busy shared machine, one run each. Latencies are p50 / p99 in ms.
The new build also has [mimalloc](allocator.md) and the admission queue, so this is not the gain of HTTP/2 by itself. An earlier prototype found none without the other changes.

| Changes/s | Before | After |
|---|---|---|
| 1,000 | 3.2 / 9.8 | 4.2 / 12 |
| 5,000 | 3.2 / 12 | 5.4 / 21 |
| 10,000 | 107 / 1,696, and 9,138/s accepted | 9.0 / 19 |

A request now passes through one more task at each end. The first two rows cannot tell that cost from the machine's noise: a later run gave 1.7 / 7.8 at 1,000/s.
