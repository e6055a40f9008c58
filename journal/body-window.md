# A fixed window served hosts one at a time

## Problem

Replacing 20,000 rules on 1,000 hosts took 2.5 to 2.7 times as long as in 0.1, and 4.8 s for 18,750 VMs at 30,000 hosts. `Server-Timing` put nearly all of it before the commit,
in the staging round. The CPU time had not grown. Per host and replacement, from `/proc`, with the idle time between replacements included:

| ms of CPU time | Agent | Relays | Store nodes |
|---|---|---|---|
| 0.1 | 5.7 | 0.9 | 0.2 |
| With the growing window | 5.0 | 0.7 | 0.4 |
| With the fixed window, in an earlier run | 5.5 | 1.0 | 0.6 |

About 40% of the agent's samples are the build, and 6% decoding. The body alone filled the relay's window of 512 KiB. So each relay sent one body, waited until its host had read
and decoded it, and only then sent the next.

## Options

All times are from a 32-core machine that others used too, at a load average of 50 to 370. The measured processes had a higher scheduling weight.

| Option | Result | Kept |
|---|---|---|
| The fixed window | 719 ms | No |
| A larger fixed window | On paper: it is right for one network only, and no window lost traffic in a cold start ([effect-chains.md](effect-chains.md)) | No |
| Each prompt receipt adds half its body's size, and each late one subtracts as much. Late means 5 ms plus four idle round trips (d7cc9dc) | 328 ms in the same call; later 366 against 391 for 0.1. But a cold start of 6,000 hosts on 16 machines dropped 168 VM-seconds, with lease datagrams lost in full queues | No |
| **One late receipt takes a quarter of the growth, and a missing one all. The round trip counts up to 3 ms. No growth while over four distinct bodies wait** (8168413) | 360 against 360 for 0.1 | Yes |
| Send a staged write's delta, and patch the index | On paper: up to 1,024 edits already travel so, and the slow replacements change 95% to 100% of the rules. It would help between those sizes | Not built |
| Build the index once, and send it | On paper: it saves 2 ms per host, which hosts spend in parallel, and more than doubles the bytes that relays send in series | No |

The third row had two mistakes. Equal steps up and down settle where half of the receipts are late. And the idle round trip rises under lasting congestion, up to 20 ms, which
made a delay of 85 ms count as prompt. That run had no control, and bulk loads also held the store's lock for up to 540 ms, so the window is only the likely cause of its drops.
The fourth row's changes were not measured apart.

While a wide change's updates are queued, the window of large bodies returns to its minimum. That was not measured by itself.

## A distant network

At 30,000 hosts on 79 machines the window hardly grew: with round trips of 8 ms and more, and jitter, some receipt is always late. Replacing the 2,000-rule wide policy took 1,365 ms,
and the next edit of that policy waited behind it, which set the wide p99 at 960 ms. Small bodies now keep 1 Gbit/s of growth for four idle round trips.

| Kept growth | That replacement alone, variants in rotation on one cluster | In the `production` scenario | Its wide p99 |
|---|---|---|---|
| None | 1,472, 814 | 1,365 | 960 |
| **1 Gbit/s** | 626, 914 | 837 without LTO; 582, 566 | 437; 176, 197 |
| 3.2 Gbit/s | 568, 598 | Not run | |

The first sample of the rotation was cold. The larger value may be faster, but its effect on narrow changes was not measured. The window of large bodies was unchanged, so a 20,000-rule
replacement still took 7 to 10 s there, against under 2.1 s in 0.1: one body per round trip.

## A rate instead of a larger window

Two network namespaces, joined by a program that delays each packet by 1.2 to 2.7 ms at 4 Gbit/s, reproduced that with 1,000 hosts and two relays. The first replacement is the slowest:
a new connection needs about eight round trips for 600 KB, so every receipt counted as late. Four replacements of 20,000 rules in turn, in ms, with one-rule edits of another tenant on ten hosts beside them:

| Build | Replacements | The edits meanwhile, p50 / p90 / p99 | The edits otherwise |
|---|---|---|---|
| 0.1, which has no window | 1,869, 1,865, 1,845, 1,877 | 8 / 10 / 1,114 | 8 / 9 / 13 |
| The window alone | 16,789, 3,339, 2,278, 1,579; 17,353, 6,031, 2,518, 1,690 | 10 / 16 / 30; 11 / 18 / 40 | 10 / 13 / 18; 10 / 15 / 30 |
| A window of at least 1 Gbit/s for eight round trips | 2,662, 1,393, 1,326, 1,371; 3,093, 1,443, 1,490, 1,424 | 13 / 31 / 79; 15 / 36 / 99 | 8 / 10 / 13; 10 / 13 / 17 |
| **Bodies spaced at 1 Gbit/s may exceed the window by as much** | 2,836, 1,463, 1,430, 1,323; 3,082, 2,045, 2,044, 1,651 | 14 / 21 / 66; 16 / 28 / 105 | 9 / 12 / 17; 10 / 15 / 28 |

A window that is large enough for cold connections fills the path once they are warm. A rate does not, and it replaces the floor that only small bodies had. The edits are sent one after
another, so 0.1's stalls of a second show in few samples. The price against the window alone is a neighbour's p99 of 66 to 105 instead of 30 to 40 ms, for a sixth of the time. The agents' builds shared 14 cores, which
is part of that. This was not run at 30,000 hosts.
