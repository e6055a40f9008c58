# The region's final runs, and a collapse after every relay restarts

Every run of commit `97cb5c31`. [Later runs](final-comparison-0.4.md) supersede them. The machine was a virtual one with 32 AMD EPYC cores, and the build had no link-time optimization.
Two schedules alternated: A with 1,000 real hosts, and B with 100 and faults. The baseline did not run again, and no change's own gain is separated.

**Only three of six runs finished.** The others were stopped after 400 s, before their report, so their failures, violations and drops are unknown.

| | A1 | B1 | A2 | B2 | A3 | B3 |
|---|---|---|---|---|---|---|
| Seconds | Stopped | Stopped | 296 | Stopped | 296 | 303 |
| vCPU wait, s | 3,113 (disturbed) | 3,423 (disturbed) | 99 | 643 (disturbed) | 82 | 633 (disturbed) |
| CPU time, s | 6,527 | 6,950 | 5,337 | 9,178 | 5,365 | 5,715 |
| Load, s | | | 80 | | 81 | 78 |
| Largest store node, MiB; a witness's cores | | | 4,730; 0.32 | | 4,881; 0.34 | 4,143; 0.33 |
| Probes; violations | | | 336,952; 0 | | 336,088; 0 | 69,087; 0 |
| Dropped VM-seconds on healthy hosts | | | 0 | | 0 | **11,694,984** |

B2 waited as long as B3 and used 60% more CPU time, so it probably stayed longer in the collapse below.

## Every phase

Each line has the accepted operations per second, the failures (f), the narrow p50 / p99 / maximum (n), the wide changes' (w) and the creations' (c) p50 / p99 in ms, and the recovery in seconds (r).
The cores of the busiest store node (L), the real agents (A) and the swarm (W) follow, then the swarm's busiest thread in percent (S), and the two largest hops of the slowest 1%:
client (cl), commit (co), leader-relay (lr), relay-queue (rq), retransmission (rt), session-end (se) and fence (fe).
The most frequent failure was a refusal by admission, except after the relays' restart, where it was a timeout.

```
1,000/s, 6 s
A2 1012 f0 n3.3/6.6/10 r0.1 L2.4 A0.3 W4 S19|lr4 co2
A3 1012 f0 n3.6/7.1/14 r0.1 L2.5 A0.4 W4 S20|lr3 co2
1,000/s and a wide change every 2 s, 8 s
A2 976 f0 n3.3/8.5/27 w30/36 r0.1 L2.3 A0.5 W4 S20|rt7 co3
A3 975 f0 n3.6/10.1/28 w34/37 r0.0 L2.5 A0.5 W4 S21|rt8 co3
3,000/s, 6 s
A2 2979 f0 n4.4/15.8/32 r0.1 L5.0 A0.7 W7 S27|rt10 lr7
A3 2979 f0 n4.9/20/40 r0.1 L5.1 A0.7 W7 S28|lr14 rt10
calm, 8 s (B: 5 s)
A2 1442 f0 n4.6/36/54 w52/83 c9.8/51 r1.3 L3.8 A1.6 W7 S37|rt20 lr10
A3 1442 f0 n5.1/42/76 w54/97 c10.7/57 r1.3 L4.0 A1.6 W7 S38|rt37 rq5
B3 1439 f0 n4.3/104/153 w32/129 c9.0/165 r1.4 L3.8 A0.2 W7 S33|co91 rt19
rule-burst, 5 s
A2 5371 f0 n18.6/147/175 w121/213 c30/178 r1.6 L5.6 A2.0 W9 S54|rt92 rq52
A3 5346 f0 n53/345/419 w190/410 c81/474 r1.7 L5.0 A2.3 W9 S64|rt147 rq88
refresh, 5 s
A2 1419 f15 n7.5/961/1188 w164/1554 c13.6/1114 r1.2 L4.0 A2.3 W9 S52|co1019 lr13
A3 1412 f51 n24/1252/1488 w524/1906 c34/1522 r1.2 L3.7 A2.4 W10 S58|co1086 rt122
B3 1409 f0 n4.8/392/451 w34/1098 c9.7/608 r1.5 L3.9 A0.3 W10 S44|rt217 rq96
recovery, 2 s, which starts on an idle cluster
A2 1388 f0 n4.5/121/136 r1.5 L4.5 A1.0 W6 S27|co120 lr5
A3 1388 f0 n5.5/46/63 r1.5 L4.2 A1.1 W7 S32|lr22 rt19
vm-burst, 6 s
A2 2238 f1591 n545/1611/2492 w646/1402 c1874/3063 r2.4 L3.5 A7.9 W7 S77|co959 cl536
A3 1716 f6213 n896/3056/3880 w1446/2659 c1966/3957 r2.2 L3.4 A6.6 W8 S73|rt1127 co966
B3 3263 f0 n73/573/736 w133/757 c347/953 r1.6 L4.4 A1.5 W10 S49|rt505 cl88
10,000/s, 60 s; then the successes' p50/p99, and the failures, of each 10 s
A2 9223 f41048 n30/1283/1853 r0.8 L6.2 A1.4 W9 S55|co1300 rq48
   26/113 23/106 26/86 24/95 90/1218 649/1571      0 0 0 0 6810 34238
A3 9965 f0 n129/408/1137 r0.2 L6.0 A1.5 W8 S68|co354 rt129
   124/327 130/387 123/330 117/387 134/493 154/651      0 0 0 0 0 0
20,000/s, 4 s
A2 5117 f50215 n1008/1565/1733 r1.2 L5.5 A1.1 W6 S74|co1383 rq107
A3 7022 f41583 n887/1622/1921 r1.1 L5.6 A1.2 W7 S75|co1388 cl107
1,000/s and the leader is killed, 4 s
A2 1018 f0 n4.9/373/425 r0.1 L2.4 A0.4 W5 S23|rt203 cl111
A3 1018 f0 n4.8/441/488 r0.1 L2.4 A0.4 W5 S23|rt289 cl102
B3 at 1,000/s
No fault         988 f0 n3.5/6.9/10 r0.1 L2.5 A0.1 W4 S20|lr4 co2
Relay killed     990 f0 n3.8/9.0/27 r0.1 L2.6 A0.0 W4 S28|rt12 co2
Relay paused     1024 f0 n3.5/7.4/9 r0.1 L2.5 A0.0 W4 S21|co3 lr3
Relay stutters   962 f0 n3.4/6.6/10 r0.1 L2.4 A0.0 W4 S20|lr3 co2
Leader paused    978 f0 n3.7/663/706 r0.2 L2.0 A0.0 W4 S21|rt275 cl248
Relays restart   197 f4012 n10210/10612/10669 r81.3 L1.7 A0.2 W20 S85|se6905 fe2544
Zone and leader  669 f5070 n1837/7928/10030 r8.8 L2.2 A0.0 W9 S69|fe6897 co1052
  They die at 1 s and return at 8 s. The successes' p50/p99, and the failures, of each 2 s:
  22/6306 3554/5269 2026/3342 480/1371 1689/8959 4695/8409 5190/6190 3969/5800 2270/3610 937/1861
  0 0 0 0 142 546 1971 740 1082 589
```

## Healthy hosts dropped traffic

In B3, 26,107 hosts outside the failed zone dropped 11.7M VM-seconds, which contradicts [P6](../docs/promises.md). The counters cover the whole run, so they do not name the phase.

| Cause | VM-seconds |
|---|---|
| `no_session` | 8,987,734 |
| `overdue_change` | 2,181,429 |
| `late_renewal` | 525,413 |
| `lagging_rules` | 408 |

The restart of every relay is the likely one. No host had a fault there, yet changes waited for fences and for the ends of sessions, and the cluster was idle only after 81 s. With [12,000 hosts](returning-hosts.md) the same fault cost under 2 s and no drop.

The cause is not traced. The swarm took 20 cores with its busiest thread at 85%, on a disturbed machine, and `late_renewal` shows that some simulated hosts were starved or cut off. So the swarm may have started it.
But `overdue_change` is the leader's decision: hosts that have not reconnected within a lease get a floor and lose their sessions, and then queue for new ones. Whether real relays reconnect 100,000 hosts in time is unmeasured.

The zone's phase followed that collapse, and may include its remains. While the zone was down no operation failed. The 470 changes of the first 3 s that waited for no lease took 27 / 5,782 ms.
When the run ended, about 21 s after the return, 5,543 of the zone's 33,000 hosts had every gate open, at a median of 18.5 s.

## What else the runs show

- **With 100 real agents, the centre carried `refresh` and `vm-burst` without a failure,** in one run. The agents took 1.5 cores instead of 7 or 8. So the refusals with 1,000 agents probably come from sharing one machine. The narrow p99 was still 392 and 573 ms.
- The longer tolerance of [admission](admission.md) for stalls did not end the refusals in `refresh`: 15 and 51, against 0 to 249 [before](region-bursts.md).
- A wide change now raises the narrow p99 by 1.3 and 1.4 times, against 4 to 11 before. The phase has only four wide changes.
- A2 carried 10,000/s at a p99 of about 100 ms for 40 s, and then refused a fifth of the rest. A3 was slower throughout and refused nothing. Neither is traced.
- After that minute, overload accepted 5,100 and 7,000/s. [Shorter runs](leader-capacity.md#each-change-by-itself) accepted 8,400 to 12,000.

The schedules were sized for 230 s a run, from runs without faults. They should have had a separate run for the two large faults, and a report after each phase.
