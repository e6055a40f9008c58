# The leader's capacity

**Problem.** [At 100,000 hosts](where-the-time-goes-0.4.md) the leader accepted 7,900 changes/s with 6 of 32 cores busy, and less under more load. The wait was in `commit` and `client`, so before the log and after the answer.

## Profile

A leader of 10,000 simulated hosts, offered 10,000 changes/s on a busy shared machine with up to 45% of its time stolen. Only the shares mean anything.

| Threads | Share of the leader's samples | Largest parts |
|---|---|---|
| API | 47% | Kernel 18%, allocator 15%, handlers 15%, `h2` 11%. No function has over 6% |
| Workers | 30% | Kernel 37%, mostly wake-ups; the shards' logic 21% |
| Raft and its log | 10% | Kernel 43% of the former |
| Applying | 7% | |
| Coordinator | 4% | |

No thread was saturated, so the limit is waiting. A change is one log entry: its audit record is part of it, and one entry logs 256 acknowledgements or more.

## Rooflines

| Serial step | Cost | Limit |
|---|---|---|
| The Raft thread; applying | 38 µs; 40 to 50 µs | 20,000 to 25,000/s |
| The state's lock, for readers | A blocked API thread serves no other request, so eight threads pass at most eight reads between two writers, and each handover waits for a wake-up | About 8,000/s if a round of both writers takes 1 ms. That is an estimate |
| Four workers | 100 µs for each change, and about 25 µs for each of up to 80,000 messages/s with its answer | 20,000/s by that estimate. They used 2.3 to 3.2 of their 4 cores at 10,000/s, which allows 12,500 to 17,000/s |

## A write without the state's lock

A short patch read the state for its token, for its idempotency key and for its predecessor. It does not depend on the policy's size.

| Option | Result |
|---|---|
| Publish the whole state | Not built. The indexes of keys are not persistent, and each published copy makes the next patch copy its policy |
| Let the log decide every repeat | Not built. Replicas that started from different snapshots of 0.1 retain different keys, and would diverge |
| An asynchronous lock | Not built. A preempted reader would still stop the applying thread |
| A Bloom filter of the keys, the published tokens, and 250 ms of accepted keys in the sequencer | Kept. The filter takes 2 to 4 bytes for each key, and is rebuilt from a copy of the tables when it is full |

Reads, VM writes, longer patches, repeats, and the ids in an operator's `Server-Timing` still take the read lock, and the coordinator still shares the write lock with the applying thread.

## Each change by itself

100,000 simulated hosts, 1,000 of them real, on a virtual machine with 32 AMD EPYC cores, without link-time optimization. Each run loaded the fleet once, and switched the changes between phases of 4 s, always in this order.
Runs 1 and 3 had four shards, and run 2 eight. Their vCPUs waited 40, 8 and 104 s for the host. At 1,000/s they took 3.6 / 8, 3.5 / 7 and 4.2 / 8 ms. No run had a violation.
Cells are the accepted changes/s, the failures (f), and the narrow p50 / p99 in ms.

| Offered 10,000/s | Run 1 | Run 2 | Run 3 | Decision |
|---|---|---|---|---|
| Before | 8,236 f2,533; 284 / 1,332 | 6,718 f7,351; 492 / 1,545 | 7,090 f5,895; 411 / 1,454 | |
| A: no lock for a short patch | 9,950 f0; 28 / 164 | 9,808 f0; 50 / 222 | 9,695 f0; 113 / 289 | Kept |
| B: A, and a round's confirmations go to the other shards together | 9,962 f0; 39 / 218 | 9,838 f0; 49 / 220 | 9,540 f0; 131 / 403 | No gain, nor in CPU time. Removed; 4968bc97 has it |
| C: B, and the tokens use eight HTTP/2 connections | 9,873 f0; 73 / 267 | 9,804 f0; 42 / 195 | 9,386 f0; 141 / 662 | No gain. Removed; d9847c9e has it |
| D: C, and half the budget of messages to relays | 9,801 f0; 39 / 184 | 9,823 f0; 38 / 174 | 9,484 f0; 141 / 406 | Better than C, and no better than A |
| C, and a quarter of that budget | 10,001 f0; 30 / 162 | 9,920 f0; 52 / 250 | 9,896 f0; 114 / 392 | The same |
| D, and no hedge before 60 ms | 9,932 f0; 64 / 314 | 9,944 f0; 33 / 157 | 9,709 f0; 110 / 403 | No gain |
| D, and the swarm's threads at idle priority | 9,713 f0; 129 / 357 | 9,036 f2,032; 153 / 1,167 | 6,834 f7,572; 360 / 1,392 | Worse |
| **Offered 20,000/s for 3 s:** D on one connection | 10,149 | 10,969 | 9,511 | |
| D | 8,383 | 11,988 | 9,265 | |

A fourth run had D and eight shards. Its vCPUs waited 165 s.

| Phase | Accepted/s | Failures | Narrow p50 / p99 | Idle after, s |
|---|---|---|---|---|
| 1,000/s | 1,020 | 0 | 3.7 / 122, with a stall in `commit` | 0.1 |
| 10,000/s for 60 s | 10,012 | 0 | 67 / 317 | 0.1 |
| `calm` | 1,416 | 0 | 4.5 / 45 | |
| `rule-burst` | 5,298 | 0 | 52 / 263 | |
| 15,000/s for 4 s | 11,394 | 9,975 | 184 / 1,373 | 0.4 |
| 30,000/s for 3 s | 8,959 | 48,933 | 863 / 1,637 | 1.2 |

| Goal | Result |
|---|---|
| 10,000/s for a minute without a refusal | Met once, with D and eight shards. A alone has only run for 4 s |
| A p99 within three times that at 1,000/s | **Missed:** 20 to 36 times with A |
| Nine tenths of the capacity at twice the load; recovery within 2 s | **Missed** at 0.74 to 1.05 of the 11,400/s above, and 0.84 to 1.2 of 10,000/s. Recovery took 0.6 to 1.6 s |
| `rule-burst` within three times `calm` | **Missed:** 5.8 times, in one run |

**The bottleneck has moved from the API to delivery.** With A, the median's `client` hop falls from 144 to 200 ms to under 20, and the tail is `relay-queue`, `retransmission` and `leader-relay`. The machine is then short of CPUs: the leader's threads
together wait for one during 2.6 to 5 s of each second, and the swarm's timers are 70 to 270 ms late. So these runs cannot tell how much of the tail is the leader's. That needs the swarm on another machine.

Wrong guesses: the one HTTP/2 connection was no limit up to 20,000 requests/s. `retransmission` names a late change and does not cause it, since every change slower than the hedge delay gets that name.

## Shards off the leader

| Leader's cores, with A | API | Workers | Applying | Raft | Coordinator |
|---|---|---|---|---|---|
| 10,000/s, four shards | 1.9 | 2.3 to 3.2 | 0.6 | 0.4 to 0.5 | 0.1 |
| 10,000/s, eight shards | 1.9 | 4.2 | 0.6 | 0.5 | 0.2 |

The workers are half of the leader's CPU time, and 1.5 of its 2.5 cores at 1,000/s. `leader-relay` is 1.4 of the 3.6 ms there, and 15 ms of the median at 10,000/s. Eight shards cost more CPU time and leave those 15 ms, so the count stays at four.
Shards elsewhere would thus halve the leader's load, which is real headroom. They are not built. One machine could not show their gain, because they would use the same CPUs.
