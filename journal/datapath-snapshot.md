# How workers see a rule change

## Problem

The agent may report a version, or hand off a VM, only when no worker can still forward under the older state. Workers
must never wait for the agent. A machine may run 10,000 agents, so an idle worker must cost nothing, even when its
agent publishes.

## Options

Only the third was built. The others were rejected by reasoning.

1. **A mutex per worker, held for each batch.** Simple, but a busy worker retakes it at once. A fair handover in
   parking_lot comes after about 0.5 ms, against a goal of 200 µs, and a descheduled agent would stop the worker.
2. **A message to each worker, and a reply.** Every publication wakes every idle worker.
3. **An `ArcSwap` and a sequence number per worker that is odd inside a batch (chosen).** The publisher swaps, and waits
   only for the odd sequences to move. A batch pays one fence.

An idle datapath adds 12 KiB of anonymous memory to its process. Publishing to it takes 0.18 µs: 100,000 publications
made no system call, and the worker had one context switch in its life.

The worker leaves the snapshot after the clock read and before it transmits. A batch counts as forwarded at that read,
and transmitting takes far longer than filtering.

## Model check

`tests/integration/publication_model.rs` compiles the real `publication.rs` against loom. One worker with two batches
is explored without a bound, and two workers with up to two preemptions. The agent either applies a change and reports
it, or loses its lease and returns with a new session. The invariant: a forwarded batch has no older version than was
acknowledged when its classification ended. `ArcSwap` is replaced by an acquire/release pointer.

| Rule removed | How | Caught |
|---|---|---|
| Deadline inside the snapshot | The worker reads the newest deadline; a permanent `should_panic` test | Yes |
| Drain before the report | A permanent test, and once in the source | Yes |
| Clock read after classification | A permanent test, and once in the source | Yes |
| The worker's fence | Once in the source | Yes |
| The publisher's fence | Once in the source | Yes |
| Sequence odd before the load | Once in the source | Yes |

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
