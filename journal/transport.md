# Links between nodes

## Problem

Relays hold 30,000 mutually authenticated links. A change crosses four of them on its way to a host and back, and a lease renewal must never wait behind
a bulk transfer or a reconnection storm.

## Options

The usual design is tokio-rustls with a channel and a writer task per link. Ours drives rustls's unbuffered API: `send` encrypts and writes on the calling
thread, I/O buffers belong to threads, and each link has a priority lane and a bulk lane. `link_benchmark` runs both beside plain TCP. The table is in
`docs/security.md`. The machine was shared, at a load average of 28 to 48.

| Change | Gain |
|---|---|
| Buffers per thread, and no task per link | 11.8 to 6.0 kB per link |
| Two lanes, fragments of at most 64 KiB, and `TCP_NOTSENT_LOWAT` | A small message behind 16 MiB: 23–30 ms to 1.5–1.8 ms |
| Handshake steps hold a permit and yield to the reactor | p99 on an established link during a storm: 2.0–4.3 s to 3.4–4.3 ms. The former is most of a 5 s lease |
| Writing on the calling thread | None that could be shown: 15–18 µs against 16–20 µs of CPU per message |

The changes within a row were not measured apart. The last row was a wrong guess: plain TCP alone costs 13–16 µs here, so the kernel dominates, and
AES-GCM takes 0.14 µs of it. One link's median round trip was either about 20 µs or 75–110 µs for every contender, varying by run, so it separates nothing.

## Retries could starve a listener

The first benchmark counted a client's timeout as a completed attempt, and reported 860 to 1,000 handshakes/s. Once clients retried until they had a link, 9,000 of them on one
server thread showed congestion collapse. A client gives up after 5 s, but its ClientHello stays in the backlog, and the server did the key exchange and signature for each.

The server now checks whether the client has closed before the first public-key step. Alternating runs, in links per second:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No check | not finished in 90 s | 173 (43,384 retries) | 186 (40,356) |
| **Check** | 266 (25,857) | 702 (6,527) | 898 (4,056) |

An earlier series on a quieter machine gave 165, 232 and 764 without the check, and 636, 964 and 726 with a check at every step: the collapse starts only when the
wait in the backlog passes the timeout. The check at every step was dropped, because it would hide a client's certificate alert from the server's log. It must also follow a reactor poll; before one,
tokio does not yet report the closure.

## A lost alert

A client that offered an unknown service version saw "the peer closed the link". rustls had queued its alert behind a ServerHello, and the unbuffered API
returns one queued record per call. The error path now drains the queue.

## Algorithms

`cryptography_benchmark`, one run, with ring:

| Operation | Chosen | Alternatives |
|---|---|---|
| Seal 105 B; 16 KiB | AES-128-GCM: 0.14 µs; 2.5 µs | AES-256-GCM: 0.16 µs; 2.6 µs. ChaCha20-Poly1305: 0.30 µs; 8.8 µs |
| Sign; verify | P-256: 22 µs; 68 µs | Ed25519: 24 µs; 40 µs |

Ed25519 would save about 50 µs of a handshake's 1 ms. P-256 stays because a store's certificate also serves HTTPS, where more clients accept it. Session resumption is off, so
that every link is checked against the current authorities. Issuing a certificate takes 0.22 ms, or 7 s for 30,000 hosts.
