# Fair fetches and builds on a host

## Problem

An agent had two build slots and filled them in VM-id order. One tenant that patched three policies of 100,000 rules (300 rules, 45 times a second) kept both
busy. A neighbor's one-rule attachment then took 2.5 s, its gate closed (1,049 of 1,500 probes dropped), and staging a small VM took 13 s.

## Options

| Option | Result | Kept |
|---|---|---|
| One priority queue over the same slots | On paper: a one-rule build still waits for a running one of 100,000 rules, and a build cannot be preempted | No |
| Shared slots per size class, where a build counts only the more urgent ones | On paper: a tenant that keeps replacing a large policy starves every other tenant's rebuild, so their lookups degrade without bound | No |
| A queue with its own slots for each priority and size class | Nothing waits for a less urgent or a larger build, and no queue starves. At most 21 threads, usually one or two | Yes |
| Start-time fair queueing among owners, with the virtual time at the last start | An owner of 500-rule policies got 27% of the rules beside two owners of 2,000-rule ones: it lost its credit whenever the other slot started | No |
| The same, with the virtual time one task's cost behind | 30 to 37% each | Yes |

A thread is started for each build, because an unprivileged process cannot raise a thread's priority again. Rebuilds run 10 nice levels lower, not 19: beside
one busy thread, 19 leaves 1.5% of a core, and lookups degrade until the rebuild ends.

## Work on the event thread

At 100,000 rules, from a cold cache, on a loaded machine:

| Work | Time | Decision |
|---|---|---|
| Decoding a body | 3.8 ms | Messages over 128 KiB are decoded on another thread |
| Applying one edited rule to the rules; 16; 300 | 60 µs; 0.2 to 0.3 ms; 1.2 to 2.2 ms | Over 16 rules, in an `EditJob` |
| Comparing the built rules with the current ones | 24 µs to 2.3 ms | A build keeps its list of missed edits. Too many go to a catch-up build |
| Dropping rules; an index | 54 µs; 8 µs | Left |
| Building 128; 512 rules | 107 µs; 173 µs | Inline up to 256 |

Two guesses were wrong. Dropping an index looked expensive, but it is a few large blocks that the allocator keeps. And editing the rules in place, to avoid copying
the list of chunks, gained nothing measurable: the cost is the rewrite of one 4 KiB chunk per edited rule. Worse than one edit was the timer, which applied
a whole second's edits at once.

## Result

The same case, with no quota refusing the heavy writes, at load averages of 35 to 80 on 32 cores:

| Version | Dropped probes | Staging, ms | Neighbor's p99, ms (control) | Heavy tenant's p99, ms |
|---|---|---|---|---|
| `6bbaf7d` | 1,049 | 13,106 | 2,369 (14) | 2,345 |
| Fair scheduling alone | 0 | 7 | 1,300 (14) | 1,302 |
| Also [edits without rebuilds](classifier-overflow.md) and edit jobs, three runs | 0 | 9 to 16 | 38, 38, 73 (12 to 21) | 66 to 124 |

Scheduling alone left the neighbor's changes waiting, because the host still reported one revision for all of its VMs.

## Prepared bodies

A body that is indexed before its commit counts against a byte limit. The first version simply did not fetch beyond 16 MiB per owner, and kept reporting the
body as being prepared. Attaching 16 large policies then waited for room that only its own commit could make, until the preparation's timeout of 10 s. A body
without room is now reported as finished, and is built after the commit.
