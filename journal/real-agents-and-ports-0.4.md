# Real agents and kernel ports after the redesign

Every run behind the figures of commit `35a8714d` in [Performance](../docs/performance.md). That commit has the [leader's pipeline](leader-pipeline.md), the [admission queue](admission.md),
the [agent's cheaper updates](agent-background-work.md), [deltas](body-deltas.md) and the [flow cache](flow-cache.md), so these runs do not say what each gains by itself.
The machine was an otherwise idle virtual one with 32 AMD EPYC cores. The builds had no link-time optimization.

## Real agents

Release 0.3 and "new" alternated. The virtual CPUs waited for their host for 28, 22 and 2 s in the runs of 0.3, and for 112, 23 and 2 s in the new ones, so the first new run was disturbed.
CPU time is in percent of one core. Latencies are in ms.

| Run | Narrow p50/p99 | Wide p50/p99 | Failed | Load, s | CPU: stores, relays, agents, witnesses |
|---|---|---|---|---|---|
| storm 0.3, 1 | 4.1/16.1 | 43.8/49.5 | 0 | 13.0 | 109, 96, 729, 15 |
| storm 0.3, 2 | 4.4/18.4 | 44.7/69.6 | 0 | 11.7 | 118, 102, 739, 16 |
| storm 0.3, 3 | 4.0/18.2 | 43.5/53.2 | 0 | 10.7 | 108, 96, 708, 15 |
| storm new, 1 | 4.4/12.2 | 27.5/30.3 | 0 | 8.0 | 131, 96, 332, 15 |
| storm new, 2 | 4.6/12.6 | 28.4/35.4 | 0 | 8.0 | 139, 100, 341, 15 |
| storm new, 3 | 4.2/11.2 | 24.9/33.4 | 0 | 7.4 | 124, 94, 325, 14 |
| 3,000/s 0.3, 1 | 450/1331 | 527/547 | 11289 | 13.1 | 180, 221, 1949, 15 |
| 3,000/s 0.3, 2 | 461/1916 | 771/771 | 11003 | 12.2 | 217, 238, 1917, 15 |
| 3,000/s 0.3, 3 | 183/359 | 220/220 | 9026 | 11.7 | 182, 232, 1906, 14 |
| 3,000/s new, 1 | 172/2089 | 383/474 | 1535 | 8.7 | 268, 280, 1403, 16 |
| 3,000/s new, 2 | 64.7/225 | 93.8/210 | 0 | 8.5 | 331, 376, 1612, 16 |
| 3,000/s new, 3 | 58.9/207 | 76.5/204 | 0 | 8.4 | 336, 382, 1637, 16 |
| 10,000 new, 1 | 14.6/404 | 159/194 | 0 | 40.4 | 135, 163, 938, 25 |
| 10,000 new, 2 | 6.7/399 | 148/161 | 0 | 26.0 | 133, 158, 854, 24 |
| 10,000 new, 3 | 5.3/317 | 132/142 | 0 | 24.1 | 127, 150, 804, 22 |

| Goal | Result |
|---|---|
| An agent's CPU time: 0.4x | Missed: 0.46x, with its idle work |
| Within 2x the floor | The floor did not run here. Against its earlier 3.0 and 8.4 ms, the narrow p99 is about 4x and the wide p50 about 3x |
| 3,000 changes/s: no failure, 0.2x the p99 | Two of three runs had no failure. The median p99 is 0.17x, but the ranges overlap |
| 10,000 agents start | Met. Their narrow p99 of 317 to 404 ms is 30 times that of 3,000 agents, and was not traced. NATS did not run |

The stores use a fifth more CPU time than in 0.3 at this size, and the narrow median is 0.2 ms higher.

## Kernel ports

Three runs on 16 cores. `redirect` is the topology without a filter, and so the cache's roofline. `-20k` has 20,000 rules.

| Case | bridge | nftables | off | cache | others |
|---|---|---|---|---|---|
| 1-queue, kpps | 323.8, 331.9, 332.1 | 226.5, 233.8, 231.8 | 203.9, 205.8, 216 | 254.7, 258, 256.3 | redirect 276.7, 282, 284.4 |
| 1-queue, kpps/core | 305.1, 316.4, 316.5 | 214, 216.9, 221.1 | 98.6, 101, 105.4 | 242.9, 241.5, 244 | redirect 264.2, 271.8, 268.4 |
| 4-queues, kpps | 1276, 1277, 1304 | 891.7, 913.3, 928.5 | 190.5, 191.6, 195 | 943.6, 980.7, 999 | |
| 4-queues, kpps/core | 314.5, 314.8, 320.6 | 219.2, 225.7, 228.4 | 37.8, 38.0, 38.6 | 232.6, 240.5, 245.7 | |
| 32768-flows, kpps | 360.3, 357.8, 359.2 | 236.5, 222.3, 236.7 | 201.9, 201.3, 207.6 | 258, 257, 267 | |
| 32768-flows, kpps/core | 340.7, 337.3, 336.5 | 221, 213.8, 217.5 | 97.7, 97.3, 99.9 | 239.3, 235.7, 252.4 | |
| host, kpps (off, cache: -20k) | 3179, 3391, 3314 | 2087, 2295, 2278 | 316.7, 368, 395.1 | 2332, 2398, 2550 | |
| host, cores | 10.06, 10.06, 10.06 | 10.08, 10.06, 10.07 | 12.33, 12.3, 12.27 | 10.45, 10.29, 10.33 | |
| host, kpps/core | 315.9, 336.9, 329.3 | 207, 228, 226.1 | 25.7, 29.9, 32.2 | 223.1, 233, 246.8 | |
| host, changes/s | | | 97.7, 98.2, 98.2 | 97.7, 98.2, 98.2 | |
| 1-stream, Gbit/s | 15.77, 15.46, 16.58 | 10.97, 15.35, 15.57 | 14.44, 9.39, 15.69 | 16.75, 15.43, 15.93 | |
| 8-streams, Gbit/s | 37.85, 36.35, 33.37 | 33, 34.85, 31.32 | 9.25, 9.87, 10.69 | 34.63, 28.76, 33.96 | |
| 20-streams, Gbit/s | 43.56, 41.46, 43.58 | 35.2, 36.66, 39.53 | 18.73, 22.48, 22.81 | 35.36, 31.36, 37.54 | |
| request, median us | 83.96, 82.55, 80.57 | 91.81, 89.97, 87.78 | 191.7, 182.3, 169.2 | 102.2, 86.06, 85.99 | |
| connections, k/s | 22.98, 23.14, 22.55 | 18.16, 18.18, 20.01 | 8.15, 8.81, 9.79 | 23.41, 25.13, 26.26 | nftables-20k 17.06, 17.18, 16.67; list-20k 2.607, 2.597, 2.577; cache-20k 24.12, 26.21, 26.68 |
| change, median ms | | | 1.963, 1.838, 1.787 | 1.875, 1.948, 1.677 | |
| migration, median ms | | | 1.946, 1.642, 1.567 | 1.99, 1.915, 1.7 | |
| crash, gap ms | | | | 66.27, 57.89, 54.8 | cache-20k 68.57, 69.94, 52.77 |

On a busy Intel machine with four CPUs, the cache had 0.82x the bridge's packets and 0.72x nftables' short connections. Here it has 0.77x and 1.4x, so these ratios depend on the machine.
