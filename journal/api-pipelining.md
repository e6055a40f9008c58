# 3,000 changes per second

## Problem

The goal is a narrow p99 under 25 ms at 3,000 changes/s. The storm gave 40/141 ms (p50/p99) at 1,000 hosts on one machine, and 34/4,177 at
30,000 hosts with a 2.6 ms round trip. The suspect for both was the order of one policy's changes: a client could keep it only by waiting
for each commit, and in the large fleet the hottest policy changes more often than a commit takes.

## Method

A temporary build wrote a timestamp and the revision at 13 points, summed the time for which a relay's lock was held, and read its variants
from a file, so that all of them ran in turn on one cluster. Figures are from three rounds of 3 or 4 s at 1,000 hosts with two relays, on a
32-core virtual machine that ran nothing else. Its host had other tenants: in a noisy round even `fdatasync` took half as long again, and
such rounds are included. A development machine at a load average of 40 to 90 gave latencies of seconds for every variant.

## On one machine, ordering was not the cause

| Stage, median in ms | Waiting for each commit | Pipelined |
|---|---|---|
| Scheduled, until the API has the request | 0.4–0.6 | 0.5–0.7 |
| Until the commit is applied | 1.2–1.9 | 1.3–2.2 |
| Until a relay has applied the entry | 4.3–7.1 | 4.5–9.0 |
| Until the last report is in | 35–59 | 36–76 |
| Whole change, p50/p99 | 58/168, 72/150, 43/100 | 66/152, 91/193, 43/116 |

The second wrong guess was pacing, since most narrow changes had 16 hosts on a relay and shared its window. Without any pacing the rounds gave
73/149, 50/98 and 65/118. An update's round trip took 8 to 16 ms instead of 0.6, while each relay used under two of its 16 threads' worth of CPU and its
lock was held 40% of the time. Every report took that lock, so the readers spent their time sleeping on it and waking each other.

| Change | Narrow p50/p99, ms | Updates/s, thousands | Decision |
|---|---|---|---|
| Every reader takes the lock | 51/97, 56/108, 48/97 | 60–66 | |
| Readers queue their reports, and one at a time takes the lock | 12/49, 15/70, 10/55 | 91–97 | Kept |
| Also: a writer takes up to 16 updates instead of 4 | 18/64, 36/137, 25/109 | 91–107 | No: entries wait longer for the lock |
| Also: up to 32, and three writers | 24/65, 22/88, 27/73 | 102–107 | No |
| Queued reports, in a later set of rounds | 15/65, 16/70, 7/31 | 79–107 | |
| Also: one thread spins for 100 µs before it sleeps on the lock | 14/42, 14/44, 9/30 | 94–111 | No: nothing with four relays (36/83, 10/23, 15/38), and its cost on a relay that shares its cores is unmeasured |
| Also: three threads spin | 14/42, 16/47, 17/94 | 91–101 | No |
| Queued reports, four relays | 16/45, 9/22, 17/41 | 97–108 | Only the quiet round met the goal |

These rows paced only changes with 256 hosts on a relay. With 16, the later rounds gave 8/35, 13/59 and 14/69, which is within the noise.

What remains is building updates under the lock: 3 to 5 µs each, with a profile that suggests cache misses, since any of 16 threads may be
next. Building them outside it needs a lock for each subscriber and a copy of the policy table, and was not tried. This load is also peculiar to a
small fleet. Each of 1,000 hosts gets 120 changes per second, and each of 30,000 would get four.

## Keeping order without a round trip

That leaves the large fleet, where the arithmetic still holds: one change per commit is about 90 per second.

| Option | Verdict |
|---|---|
| `If-Match` | The next version is a revision, which the client cannot predict |
| The client merges waiting changes into one `PATCH` | One refusal fails them all, they share a revision, and a change still waits up to a round trip |
| Order of arrival on one HTTP/2 connection | Lost at every reconnection and leader change |
| Sequence numbers in a session | Needs replicated sessions, their expiry, and a rule for gaps |
| Name the predecessor; the leader proposes in that order | A refused predecessor whose answer is lost can succeed when it is repeated, after its successor |
| **Name the predecessor's idempotency key; `apply` refuses the write unless that key was accepted** | Chosen |

The replicated state already holds the keys, so the check is one lookup, and the leader's queue is only an optimization that may be lost. A write whose
predecessor has not arrived after 250 ms is proposed anyway. Refusing it directly would be wrong, because an earlier attempt may have been committed.
A write whose predecessor is already applied is logged in the old form.

The benchmark now sends every policy change as the single call that a user makes, where it used to need two for a busy policy, and it checks the
commit order afterwards. On one machine that saved 5 to 11 points of the driver's CPU.

The large fleet's symptom reproduces on 20 hosts at 1,000 changes/s, behind a proxy that delays API traffic by 4 ms each way. Three alternating runs of 5 s, at a load average of 70:

| Build | Narrow p50, ms | Narrow p99, ms |
|---|---|---|
| Waiting for each commit | 29, 24, 20 | 3,044, 2,581, 2,171 |
| Pipelined, with the other changes of this entry | 19, 20, 19 | 33, 36, 33 |

## Pipelining made overload worse

On the loaded machine, with 50 hosts, waiting for commits gave 73/1,665 ms and pipelining 2,770/7,077, in one run each. Waiting had bounded the outstanding requests by
the number of policies. Without that bound each stalled request opens a connection, and the handshakes prolong the stall: the driver's CPU went from 68 to 188%.

A client now runs at most 16 handshakes for each server, and drops a queued one once its request has found another connection. Later runs on that machine, at
500 hosts, kept the driver at 50 to 64% but were still seconds behind, so this gain was not measured by itself. HTTP/2 would remove these connections altogether.
It was not built, because the server's limits on idle, slow and anonymous clients all assume one request for each connection.

## A starved client refused its own writes

A driver without enough CPU time got mostly 424s until its calls timed out. It reproduces with `--scenario storm --hosts 20 --duration 5 --changes-per-second 5000
--timeout-ms 10000 --probes-per-change 0` when the driver shares one core with busy loops. One late write makes the leader refuse all of its successors. Each caller
repeats at once, mostly ahead of its predecessor's repeat, and holds a connection for another 250 ms.

| Option | Result |
|---|---|
| A write waits in the client for a predecessor whose call has already begun | No gain: 23,010 failures against 22,112, one run. A trace showed over 2,000 calls that began before their predecessor's, and these kept repeating |
| Also for one that begins later, within 500 ms of any 424; and a refused write is repeated only after its predecessor is sent again | 15,512 against 20,974, one run of a less optimized build |
| **Also check the predecessor again on leaving the queue for a connection** | Chosen; below. Its own gain was not separated from the noise |
| Wait until the predecessor has a connection | Not built. A chain would open one connection per handshake time, which is slow on a distant network |

Three alternating runs with eight busy loops, of 24,933 changes each:

| Client | Answers of 424 | Failed calls |
|---|---|---|
| Before | 23,726, 21,983, 17,425 | 10,254, 16,434, 17,342 |
| Ordered | 4,513, 932, 4,283 | 1,611, 6,372, 1,689 |

The rate no longer falls to nothing: the client works off its backlog at about 2,000 changes/s, and at 100 µs each its share of the core allows 2,400.
Its first second is slower than before, 970 to 1,700 changes against 1,820 to 3,330, which was not traced.
