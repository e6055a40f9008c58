# How workers see a rule change

## Problem

The agent may report a version, or hand off a VM, only when no worker can still forward under the older state. Workers
must never wait for the agent. A machine may run 10,000 agents, so an idle worker must cost nothing, even when its
agent publishes.

## Options

The first two were rejected by reasoning.

1. **A mutex per worker, held for each batch.** Simple, but a busy worker retakes it at once. A fair handover in
   parking_lot comes after about 0.5 ms, against a goal of 200 µs, and a descheduled agent would stop the worker.
2. **A message to each worker, and a reply.** Every publication wakes every idle worker.
3. **An `ArcSwap` and a sequence number per worker that is odd inside a batch.** The publisher swaps, and waits
   only for the odd sequences to move. A batch pays one fence.
4. **Two snapshots that take turns, with the same sequence numbers (chosen).** The publisher changes the inactive one,
   activates it, waits, and copies the changed gates to the other. A renewal stores the deadline in the active snapshot,
   and a batch reads it once, so it still belongs to those gates.

An idle datapath adds 12 KiB of anonymous memory to its process. Publishing to it makes no system call and wakes no thread.

Option 3 took 0.18 µs in a loop, which hid two costs. It copied the gate list, with one reference count per VM, and made
four allocations besides the gate's own. And `ArcSwap` visits a record of every thread in the process that has ever
loaded one, which matters when one process simulates many agents. The table has 1,000 datapaths of 20 gates in one
process, with the caches flushed before each round; three alternating runs.

| Call, µs | Option 3 | Option 4 |
|---|---|---|
| Change one gate | 2.3 to 2.9 | 1.8 to 2.1 |
| Renew the lease | 0.9 to 1.2 | 0.40 to 0.43 |
| Change one gate, after each worker has filtered a frame | 51 to 72 | 1.9 to 2.2 |
| Renew the lease, after each worker has filtered a frame | 49 to 69 | 0.37 to 0.40 |

The price is `unsafe` in `publication.rs`, which loom checks. A read-write lock per snapshot would be safe, but every
batch of every worker would write to one cache line; it was not built.

The worker leaves the snapshot after the clock read and before it transmits. A batch counts as forwarded at that read,
and transmitting takes far longer than filtering.

## Model check

`tests/integration/publication_model.rs` compiles the real `publication.rs` against loom. One worker with two batches
is explored without a bound, and two workers with up to two preemptions. The agent either applies a change and reports
it, or loses its lease and returns with a new session. The invariant: a forwarded batch has no older version than was
acknowledged when its classification ended. Loom's cell also fails a run in which the publisher writes a snapshot that a
worker reads.

| Rule removed | How | Caught |
|---|---|---|
| Deadline inside the snapshot | The worker reads the newest deadline; a permanent `should_panic` test | Yes |
| Drain before the report | A permanent test, and once in the source | Yes |
| Clock read after classification | A permanent test | Yes |
| The worker's fence | Once in the source | Yes |
| The publisher's fence | Once in the source | Yes |
| Sequence odd before the load | Once in the source | Yes |
| Release ordering of the activation, and of the batch's exit | Once each in the source | Yes |

Three faults in the copy to the second snapshot passed every test of the crate at first, although they would reopen a
closed gate at the next change. `tests/integration/gates.rs` now catches them.

## The tail with eight workers

A one-rule change at 20,000 rules had a p99 of 261 µs with eight busy workers and 152 µs with one. Timing its parts gave:

| µs | p50 | p99 |
|---|---|---|
| Patching the index | 19 to 21 | 59 to 76 |
| Building and freeing five gates | 11 | 24 to 25 |
| Waiting for the workers | 4 | 28 to 35 |

That is after option 4, and after the benchmark had changed from republishing all 20 gates to the five that changed, as
the agent does. The batches there are short, but the CPUs stop. A spinning thread on this virtual machine stops about 360 times
per second for more than 10 µs, and nearly half of those stops exceed 30 µs. The publisher slept after spinning for about 30 µs,
and a sleep of 10 µs takes about 100, so each such stop became a wait of 120 to 180 µs. Eight workers meet one eight times
as often.

The publisher now spins for 150 µs, which is longer than such a stop or a cut batch. By itself, in three alternating runs:

| p99, µs | Spin for 30 µs | Spin for 150 µs |
|---|---|---|
| Publishing next to a VM with hostile policies | 149, 156, 149 | 54, 63, 57 |
| One-rule change with eight workers | 128, 91, 90 | 118, 78, 4,076 |

The 4,076 came while other processes loaded the machine. A worker that is descheduled inside a batch delays the report,
and the safety rule allows nothing else.

## A neighbour's batch delays every change

The drain waits for the batch in progress, whichever VM it belongs to. With 16 hostile policies of 20,000 rules on one
VM, a 64-packet batch took about 0.5 ms. A batch is now cut to what the classifier's worst-case estimate fits into 80 µs,
and the worker loads the snapshot again between the parts.

| Time to publish, p99, next to that VM | µs |
|---|---|
| Whole batches (first version, three measurements pooled) | 430 |
| Cut batches (same machine and load) | 73 |
| Cut batches (six runs on an otherwise idle machine) | 144 to 182 |

## Frames from before the gate opened

A worker drains a closed port continuously, but a paused or slow one would find old frames after the gate had opened.
Letting the worker discard its queue when it first sees the gate open is wrong: an idle worker first sees that when the
first *new* frame arrives. So the publisher empties the port under the port's lock, and swaps the snapshot before it
unlocks. Attaching a port discards nothing, which lets a restarted agent publish first and then deliver what queued.

## Sharing a worker

Ports take turns by start-time fair queueing on measured time. The table gives the slowest neighbour's rate over its
rate on a host without the disturbing VM, in six runs.

| Scheduler | Hostile policies | Connection flood |
|---|---|---|
| One batch per port in rotation | 0.14 in every run | 0.76 to 0.94 |
| Least used time first (chosen) | 0.92 to 1.01 | 0.92 to 0.99 |

### The missing 5% was the measurement

The slowest of 19 neighbours kept 93 to 95% of its rate, which was read as unfair scheduling. The control had never
been run: between two hosts **without** any disturbing VM, the slowest of 19 also measured 0.95 to 0.99. The minimum of 19 noisy
ratios is below 1, and each VM's rate depends by a few percent on where its memory lies.

The benchmark now times each port's turns itself, alternates the hosts every 50 ms, and has that control as
`ordinary-neighbor`. The hostile VM also has 16 different policies instead of one index 16 times, so that it disturbs the
caches as much as it can.

That left one real effect. Cutting batches had shortened the publisher's wait but not the port's turn, which still took 64
frames, or 0.6 ms in each direction. Neighbours waited that long for each turn, and the hostile VM was ahead by up to one
such turn. A port now receives only as many frames as its last batch was cut to.

| Next to hostile policies, three alternating runs | Turns of 64 frames | Cut turns | Control, other runs |
|---|---|---|---|
| Lowest neighbour's worker time over an equal share | 0.988, 0.978, 0.986 | 0.997, 0.993, 0.996 | 0.997 to 0.999 |
| Rate of all neighbours | 0.96, 0.99, 0.97 | 0.98, 1.01, 1.00 | 0.97 to 1.00 |

Next to a flood, on an idle machine, the lowest neighbour has 0.999 of an equal share of time, like the control, but all
neighbours together reach 0.97 to 0.99 of their rate, against 1.01. The probable cause is that the flooded VM's table
displaces their entries from the caches; this machine has no performance counters to confirm it.

Charging classification time at a higher weight would lift the neighbours above 1.00. It was not built: it would put every
VM with many new connections below its own share.

The 80 µs come from the classifier's estimate, which assumes warm caches: 9.6 µs per packet for the 16 policies, so 8 frames.
On a busy machine, whose L3 cache no longer held them, a packet took up to 31 µs, and publishing next to that VM had a p99
of 150 to 290 µs instead of 57. Tripling the estimate would also cut the batches of VMs with a few large but ordinary
policies, so it was left. A limit that follows the measured time is the next thing to try.
