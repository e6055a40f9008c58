# The hosts of a wide change spread their disk writes

## Problem

With 10,000 agents the narrow p99 was 317 to 404 ms, against 12 with 3,000 and about 20 in release 0.2, which had no [position file](agent-background-work.md#the-position).

An agent synchronizes its position at once after an idle second. With 3,000 hosts most are never idle, so their writers are spread over the second. With 10,000 most are. A wide change then made
8,000 agents start a thread, write and call `fdatasync` at the same time, on the processors that the change still needed and on the disk of the store's log.

## Options

| Option | Verdict |
|---|---|
| Every host waits for a random part of a second | Built first. The manual's bound holds, but a change on one host would be without a proof for up to a second instead of a few milliseconds |
| A thread that stays | It saves the start, but not the writes, and 10,000 agents would have 30,000 threads all the time |
| The width in the effect, from the leader | An extension field gives the effect a trailer, and a relay could no longer encode it once |
| **The relay says how many of its hosts get the update, and each waits for a random part of 4 ms times that, at most 950 ms** | Chosen |

One host's disk proves an entry. The first of them has it after 4 ms on average, however wide the change, and every one within a second. Under eight hosts of a relay, or behind a relay of 0.3, each writes at once.
The copy in the runtime directory still precedes the report.

## Result

A local run of the storm on 5,000 agents and 16 busy shared cores, at 100 changes/s, with the first option: the six wide changes took 512, 583, 471, 513, 135 and 98 ms before, and 1,094, 102, 102, 88, 164 and 295 with it.
That machine stalled every thread at times, which the first of those met.

Then an idle machine with 32 AMD EPYC cores ran one build without LTO, with the spreading off and on in turn. "On" also had [the code in huge pages](code-in-huge-pages.md), which saved no CPU time there.
No run had a failed operation, a violation or a drop. The virtual CPUs waited for their host for 38, 191 and 1 s in the runs with "off", and for 34, 38 and 78 s with "on". Times are in ms.

| | Off | On | Floor |
|---|---|---|---|
| `storm`, 10,000 hosts: narrow p99 | 371, 349, 279 | 63, 68, 137 | |
| Its `commit` hop, in the slowest 1% | 353, 335, 259 | 20, 32, 139 | |
| Its wide p50 | 133, 138, 125 | 105, 127, 113 | |
| Its agents' cores | 8.8, 8.6, 7.6 | 5.6, 6.0, 6.1 | |
| `storm`, 3,000 hosts: narrow p99 | 10.2, 9.5, 11.8 | 8.5, 10.7, 8.2 | 2.8, 2.8, 3.2 |
| Its wide p50 | 24.7, 23.4, 26.1 | 20.9, 24.9, 22.0 | 7.8, 8.2, 7.8 |
| 3,000 changes/s on 3,000 hosts: narrow p99 | 271, 311, 227 | 201, 210, 251 | |

So the store's log had waited for the agents' writes. Only the gain at 10,000 hosts exceeds the spread between runs.

## What remains missed

| Goal | Now | Its roofline, and what was tried |
|---|---|---|
| Twice the floor, on 3,000 hosts | 2.6 to 3.8 times | A wide change is 2,400 updates of about 200 µs, agent and relay together, on 32 cores: 15 ms, and 4 ms of other hops. The kernel's part is a third. [Windows](relay-pacing.md#windows), [huge pages, direct calls and the allocator](code-in-huge-pages.md#options), and this entry |
| Half of NATS's narrow p99, on 10,000 hosts | 63 to 137 in `storm`. NATS did not run; in `production` it had 33 to 38 | A wide change fills the machine for 5% of the time, so the p99 lies inside it, and 8,000 writes a second still share the log's disk. The two spreadings above |
| An agent's CPU time at 0.4 times that of 0.3 | Unchanged at 0.46 | 45 µs of 160. The same attempts |
| A relay at its floor | Unchanged at twice | The kernel has 63% of its workers' samples. [Encoding once and mimalloc](relay-pacing.md#the-cost-of-an-update), and huge pages |

At 3,000 changes/s the machine is saturated, and the slowest 1% spend 60 to 123 ms in the hop `retransmission`, and 54 to 110 in `commit`.
