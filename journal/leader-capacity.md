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
| Four workers | 100 µs for each change, and about 25 µs for each of up to 80,000 messages/s with its answer | 20,000/s |

## A write without the state's lock

A short patch read the state for its token, for its idempotency key and for its predecessor. It does not depend on the policy's size.

| Option | Result |
|---|---|
| Publish the whole state | Not built. The indexes of keys are not persistent, and each published copy makes the next patch copy its policy |
| Let the log decide every repeat | Not built. Replicas that started from different snapshots of 0.1 retain different keys, and would diverge |
| An asynchronous lock | Not built. A preempted reader would still stop the applying thread |
| A Bloom filter of the keys, the published tokens, and 250 ms of accepted keys in the sequencer | Kept. The filter takes 2 to 4 bytes for each key, and is rebuilt from a copy of the tables when it is full |

Reads, VM writes, longer patches, repeats, and the ids in an operator's `Server-Timing` still take the read lock, and the coordinator still shares the write lock with the applying thread.
