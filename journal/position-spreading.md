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
