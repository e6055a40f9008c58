# Commit latency and elections

## Problem

A narrow change has 2 ms at the median, and the commit is its largest part. The floor is two messages and one `fdatasync`. Entries of 64 MiB and snapshots of 2 GB
share the disk and the network with it, and must not delay the heartbeats on which every lease depends.

## Method

`measure_commit` runs three voters as processes on one 32-core VM with one virtual disk. The machine was shared, at a load average of 20 to 90.

Alternating runs did not work. By accident one binary was measured under seven labels: its median ranged from 1.2 to 3.1 ms at 300 entries/s and from 1.0 to 6.3 ms at
3,000, and "differences" between labels looked convincing. Running each variant **at the same time** as the baseline gives both the same noise: five of six pairs of
identical binaries then agreed within 5%, and the sixth met a 100 ms disk stall.

## Where the time goes

From the quietest run, at 300 entries/s:

| Part | ms | Source |
|---|---|---|
| Write and `fdatasync` | 0.44 | The leader's mean |
| Caller to Raft thread, two messages, and back | 0.46 | Median of `confirm_leadership` |
| Hops to and from the log's writer, the mark, and the rest | 0.14 | Remainder |
| Proposal to `apply` | 1.04 | Median; 0.60 with the data directories in memory |

Most of what is not disk is the waking of idle threads, six times per commit, at about 0.05 ms each in this VM. At 3,000 entries/s cores stay awake, and the commit is
faster (0.73 ms).

## What each choice gains

Median in ms, three pairs each, as baseline → variant.

| Variant | 300/s | 3,000/s | Decision |
|---|---|---|---|
| The leader synchronizes before it replicates | 0.76→1.22, 0.81→1.25, 0.88→1.40 | 1.36→6.19, 1.28→3.65, 1.20→3.87 | In parallel. The variant also blocked Raft's task, which overstates the second column |
| Growing files instead of prewritten ones | 0.76→0.79, 0.81→0.89, 0.85→0.88 | 1.25→1.52, 1.35→1.74, 1.41→1.68 | Prewritten |
| One append request in flight | 0.76→0.77, 0.86→0.84, 0.84→0.84 | 0.82→0.91, 1.11→1.06, 1.32→1.29 | Pipelined. No gain at the median on loopback; p99 at 3,000/s went 2.9→15.8, 5.3→6.8, 8.4→15.8 |
| Accepted links on the listener's runtime | 0.88→0.93, 0.87→0.91, 0.83→0.86 | 1.05→0.92, 1.07→1.00, 1.21→1.14 | On the Raft thread, for isolation. It is 0.07–0.12 ms slower at 3,000/s; the cause was not found |
| `apply` on the Raft thread | 0.86→0.78, 0.73→0.69, 0.84→0.74 | 1.00→0.94, 0.82→0.78, 0.84→0.78 | Rejected: for 0.04–0.09 ms, a slow `apply` would stop heartbeats |
| `broadcast_submitted_on_append` | 1.44→1.41, 1.24→1.30, 1.16→1.06 | 0.87→0.87, 0.92→0.90, 0.90→0.90 | No gain; off |

What remains above the floor is four thread hops. Each keeps the disk or the state machine off the thread that answers heartbeats, so they stay.

## In the whole system

The goal of 2 ms is for the whole change. These are the medians of a trace ([method](api-pipelining.md#method)) of the storm at 1,000 hosts, as a range over
three rounds whose totals were 2.6, 2.9 and 3.3 ms.

| Stage | ms | Threads woken |
|---|---|---|
| The driver's timer | 0.03–0.04 | 0 |
| Client, TLS and HTTP, until the API has the request | 0.13–0.19 | 1 |
| Token, limits and parsing, until the leader appends | 0.08–0.12 | 1 |
| Until the first follower appends | 0.14–0.17 | 1 |
| Until its writer starts | 0.05–0.06 | 1 |
| Write and `fdatasync` | 0.35–0.41 | 1 |
| The follower's reply, until the leader commits | 0.22–0.28 | 2 |
| Until `apply` starts | 0.05–0.07 | 1 |
| Apply and feed, until a relay has the entry | 0.19–0.24 | 1 |
| Relay, agents and reports | 1.01–1.25 | 3, and one for each host |
| The answer, until the client has it | 0.14–0.19 | 1 |

No two syncs are in series, and no stage before the relay costs much more than its wake-ups. Three more options were considered:

| Option | Gain | Decision |
|---|---|---|
| `apply` on the Raft thread for batches under 4 KiB | Its stage goes from 0.06 to 0; the totals were 3.2, 3.3, 3.5 without and 3.2, 3.5, 3.2 with | Rejected again |
| `O_DIRECT` for the log | Three concurrent writers in a C program: 0.55 and 0.61 ms buffered, 0.45 and 0.47 direct; `O_DSYNC` adds nothing | Not built. Lagging followers read the same files through the page cache, and mixing the two can leave stale pages |
| A follower writes on its Raft thread | Two wake-ups, estimated at 0.13 | Not built: a stalled disk would stop its heartbeats |

All three together would save about 0.3 ms, and the gap is 0.6 to 1.3. With the sync as the only cost before `apply`, and a free answer, a change would still take 1.6 to 1.9 ms.

## Large entries and snapshots

These effects exceed the noise, and were measured in alternating runs.

| Change | Measure | Without | With |
|---|---|---|---|
| Contents over 64 KiB travel as their own messages, uncopied | `confirm_leadership` p99 during 64 MiB entries | 81, 107, 92 ms | 8.4, 11.8, 10.8 ms |
| | The leader's peak memory, the benchmark's 64 MiB included | 274 MB | 145 MB |
| Snapshots are synchronized every 16 MiB | Commit p99 while three voters write 1,000 MiB each | 493, 384, 389 ms | 16, 14, 18 ms |
| Every 1 MiB (kept; the snapshot takes 3 s instead of 1 s) | The same | | 8.3, 7.4, 11.6 ms |

A small entry still waits for a large one ahead of it, because there is one log. Only smaller bulk entries shorten that wait.

openraft reads 1,024 entries ahead of `apply`, whatever their size: 4 GB during a bulk load on a follower whose state machine is slow. It now gets references for
contents over 8 KiB, which are resolved when they are applied.

## Elections

Followers wait for openraft's leader lease and then a random timeout: 450 to 600 ms with a 300 ms setting. 100 kills of an idle leader gave 531 ms at the median and
628 ms at most. With three voters and eight spinning processes on two cores, 45 s at 300 entries/s caused no election, and 20 kills took at most 648 ms.

**Slow disks elected nobody.** With every write taking twice the timeout, three voters recovered from a leader's death, and the test passed with and without the
change that it was written for. With five voters, 10 of 11 runs had no leader after 60 s: each node's timer expired while it saved a vote, so every election was
superseded before its votes arrived. Two changes are needed, and the test fails without either:

- A node that has saved a vote does not campaign for two to four times as long as the save took. On a normal disk that is a millisecond.
- Saving the flag that says that a candidate has won is not awaited. It is no new promise, and waiting kept the new leader from sending heartbeats.

**A leader with a slow disk** does not slow commits, since two followers are a majority, but it holds the unwritten entries in memory. The first rule handed over
when one write took 2 s. That missed a disk that is slow but never stalls, and would have moved leadership when all disks are equally slow. The rule is now that an
entry has been committed for 2 s without the leader's own copy.

**openraft's leader never steps down.** Reporting "not leader" while it has no majority would let leadership return within a term, and the store's state for that term
would be gone. So after 12 heartbeat intervals without a majority the leader votes for no candidate in the next term.

## At 10,000 entries per second

The means of the leader's own metrics, with ten simulated hosts, and the driver and all nodes on four cores of a busy shared machine. One run each. "After" has the [leader's threads](leader-pipeline.md),
[HTTP/2](http2.md), [mimalloc](allocator.md) and one thread for `apply`, which were not measured apart.

| Changes/s | Build | Syncs/s | Write and sync, ms | Proposal to output, ms | System calls per change: leader, follower |
|---|---|---|---|---|---|
| 1,000 | Before | 651 | 0.41 | 3.35 | 26, 12 |
| | After | 622 | 0.51 | 2.79 | 34, 14 |
| 5,000 | Before, which committed 3,654/s | 461 | 0.68 | 49.8 | 8.3, 2.9 |
| | After | 670 | 0.60 | 15.6 | 6.4, 2.3 |

**The commit is still five times its floor here, and that is not the disk.** The threads on its path waited for a core about as long as they ran. System calls belong to a batch and not to an entry, so they fall as the rate rises:
at 8,000/s the Raft thread and the log's writer together took a fifth of the leader's CPU time.

| Attempt | Result |
|---|---|
| One thread for `apply`, instead of the runtime's blocking pool | Kept, for its cache and its heap. It removes no wake-up |
| A scheduler slice of 100 µs for the Raft, log and apply threads (`sched_setattr`), so that they preempt others when woken | No gain. In alternating phases on 1,000 hosts, the change's median was 5.4, 6.9, 4.4 without and 6.0, 5.8, 3.3 with it at 1,000/s; 35, 21, 15 and 20, 26, 20 at 3,000/s |
| Hold the message that only advances a follower's commit index, and send it with the next entries | Not built. It would save two of a batch's sends, none of them before the commit, and delay the followers that serve bodies |

A state of 3 GiB keeps about 1.5 million entries between snapshots. Purging them freed them all on the Raft thread, which by estimate takes tens of milliseconds; it now frees 16,384 per heartbeat.
The index of those entries still doubles its one allocation on that thread, a few times in a process's life. Neither stall, nor a snapshot of that size under load, was measured.

The store keeps each idempotency key for 30 minutes, and had room for 9 million: 15 minutes at this rate, after which the busiest tokens got 429. It now has room for 21 million. By arithmetic, indexing the digests by 64 bits instead of 128
keeps those to about 0.7 GB.
