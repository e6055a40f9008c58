# Where the time goes after the redesign

The main job at full size, as in [the baseline's profile](where-the-time-goes.md). The machine was an idle virtual one with 32 AMD EPYC cores, and the builds had no link-time optimization.
B is the baseline `5db07d57`, and N is `dcd70c45`; they alternated. N has every change of the control plane at once, so these runs do not say what each gains by itself.
The rate phases last 5 to 20 s, not the minute that the goal asks for. Only N ran the last four.

```sh
epochwall bench fleet --swarm --scenario region --hosts 100000 --timeout-ms 5000 --json \
    --phase narrow,changes=1000,seconds=8 --phase narrow,changes=1000,wide-changes=0.5,seconds=10 --phase narrow,changes=2000,seconds=6 \
    --phase narrow,changes=3000,seconds=8 --phase calm,seconds=8 --phase narrow,changes=10000,seconds=5 \
    --phase narrow,changes=5000,seconds=20 --phase narrow,changes=7500,seconds=8 --phase narrow,changes=20000,seconds=5 --phase region
```

## Against the limits

| Step | Baseline | Now | Limit |
|---|---|---|---|
| Narrow median at 1,000/s | 8.9 ms | 3.6 ms: commit 1.6, leader and relay 1.4 | 0.48 ms |
| Rate of narrow changes | 2,500/s | 7,900/s | About 25,000/s, from an earlier profile |
| Change on 81,500 hosts | 118 ms | 103 ms, mostly the swarm's own time in the baseline's profile | 9 ms |
| Load | 233 s | 79 s, of which the policies take 21 | 20 s |

No step is within twice its limit.

## Bottlenecks, ranked

These come from the hops and the cores below. No profile was taken at full size. [A later one](region-bursts.md) corrects items 1, 2 and 4.

1. **The VM burst** accepts 1,400 to 1,760 of 3,400 operations per second. The leader uses under 3 cores and the wait is in `commit`, while the swarm is saturated. Which causes which is unknown.
2. **A refresh of the block list** stalls `commit` for 0.5 to 1.3 s, for every tenant, and operations fail.
3. **The commit and the API** end at about 8,000/s with 6 cores busy, and accept less under more load. The state still has a read-write lock, which each write takes once.
4. **A wide change** costs the slowest narrow ones 26 to 35 ms of `commit`, as much as in the baseline. Delivery has left the lock, so a step of the wide write remains on that path.
5. **Retransmissions and relay queues** make the p99 of `calm` nine times that of narrow changes alone.

An earlier run of the pipeline, on a fleet cut to 500,000 VMs, accepted only 3,300 to 5,500/s, and less as the load rose. The API's threads waited for the state's read lock six times for each write.
[Reading it once](admission.md) and [waking threads outside the lock](leader-pipeline.md) raised that.

## Every run

| | B1 | B2 | B3 | N1 | N2 | N3 |
|---|---|---|---|---|---|---|
| vCPU wait, s | 15 | 19 | 10 | 115 (disturbed) | 4 | 4 |
| load_seconds | 242.2 | 232.9 | 226.8 | 80.5 | 78.7 | 76.9 |
| policy_load_seconds | 26.3 | 25.4 | 23.9 | 22.0 | 21.4 | 21.5 |
| Load, cores: busiest store, busiest witness, swarm | 2.56, .47, 7.81 | 2.60, .47, 7.78 | 2.62, .47, 7.81 | 4.50, .33, 10.79 | 4.59, .33, 11.06 | 4.62, .33, 10.81 |
| Load, MiB: store, witness, swarm | 3555, 21, 26431 | 3543, 21, 26421 | 3517, 21, 26418 | 3856, 21, 34518 | 3807, 21, 34550 | 3881, 21, 34563 |
| 1,000/s, cores: store, witness, swarm | 2.24, .47, 5.51 | 2.26, .48, 5.66 | 2.28, .48, 5.70 | 2.53, .31, 4.50 | 2.56, .31, 4.61 | 2.44, .30, 4.30 |
| Largest store node at a phase's end, MiB | 3872 | 3825 | 3872 | 4392 | 4390 | 4370 |
| calm; burst narrow p99 | 4608 | 4444 | 5353 | 78; 1996 | 66; 1236 | 75; 1157 |
| Probes | 40178 | 40566 | 40685 | 556255 | 664016 | 680645 |

Each line has the offered and accepted operations per second, the failures (f), the narrow (n) and wide (w) p50 / p99 in ms, the recovery in seconds (r), the cores of the busiest
store node (L), and the busiest swarm thread in percent (S). The two largest hops of the median and of the tail follow: commit, client, leader-relay, relay-batch, relay-queue and retransmission.

```
1,000/s
B1 1009>1007 f0 n8.8/49 r0.0 L2.2 S27|rba3.9 com3.4|com60 lre2.7
B2 1009>1007 f0 n8.9/19.8 r0.1 L2.3 S27|com4.1 rba3.7|com12.7 lre7.3
B3 1009>1007 f0 n9.0/19.9 r0.1 L2.3 S27|com3.9 rba3.8|com8.8 lre8.4
N1 1009>1008 f0 n3.6/7.8 r0.0 L2.5 S21|com1.6 lre1.4|com4.6 lre3.0
N2 1009>1008 f0 n3.6/7.3 r0.0 L2.6 S22|com1.6 lre1.4|lre3.0 com2.7
N3 1009>1008 f0 n3.3/7.0 r0.0 L2.4 S20|com1.5 lre1.3|lre2.8 com2.8
1,000/s and a wide change every 2 s
B1 1010>1010 f0 n8.8/44 w118/123 r0.1 L2.2 S28|rba3.9 com3.8|lre25 com21
B2 1010>1009 f0 n9.1/51 w111/131 r0.1 L2.2 S28|com4.7 rba3.4|lre22 ret22
B3 1010>1009 f0 n9.2/53 w124/133 r0.1 L2.2 S30|com4.8 rba3.5|lre31 com25
N1 1010>1010 f0 n4.1/51 w111/134 r0.0 L2.6 S24|com1.8 lre1.6|com35 ret22
N2 1010>1010 f0 n3.6/38 w103/109 r0.0 L2.6 S23|com1.6 lre1.4|com32 ret8.3
N3 1010>1010 f0 n3.5/35 w82/89 r0.0 L2.5 S21|com1.6 lre1.4|com26 ret11.7
2,000/s
B1 2004>2001 f0 n12.1/53 r0.1 L3.2 S32|lre4.5 rba4.0|ret18.3 lre15.0
B2 2004>1999 f0 n12.8/56 r0.1 L3.2 S32|com4.8 lre4.5|lre29 cli18.8
B3 2004>1997 f0 n14.7/71 r0.1 L3.2 S33|com7.1 lre4.4|cli28 com25
N1 2004>2002 f0 n4.6/18.1 r0.1 L4.2 S30|lre1.9 com1.8|lre7.6 ret5.9
N2 2004>2003 f0 n4.0/10.7 r0.0 L4.1 S28|lre1.6 com1.6|ret7.0 lre3.3
N3 2004>2003 f0 n3.9/9.7 r0.0 L4.1 S27|lre1.6 com1.6|ret4.4 lre3.0
3,000/s
B1 3018>2869 f491 n75/391 r0.2 L3.4 S36|com27 lre18.7|cli255 ret145
B2 3018>2840 f3 n67/562 r0.3 L3.4 S36|com44 lre10.0|com258 cli255
B3 3018>2786 f1330 n161/543 r0.2 L3.3 S36|com83 cli34|cli329 ret168
N1 3018>3007 f0 n5.7/23 r0.0 L5.2 S34|lre2.6 com1.9|cli11.7 ret7.8
N2 3018>3017 f0 n4.9/25 r0.0 L5.2 S32|lre2.3 com1.7|ret19.8 lre11.7
N3 3018>3016 f0 n5.0/24 r0.0 L5.2 S32|lre2.3 com1.8|ret22 lre8.0
calm, 8 s
B1 1414>801 f642 n2623/4608 w3718/5524 r4.0 L2.1 S43|cli1509 com707|cli3563 ret549
B2 1415>1038 f383 n1449/4444 w3459/5505 r2.7 L2.2 S46|cli685 com301|cli3508 ret259
B3 1414>909 f903 n2150/5353 w3942/5890 r3.9 L2.2 S46|cli1212 com534|cli4149 ret486
N1 1416>1415 f0 n7.6/78 w108/253 r1.1 L3.6 S53|lre3.9 com2.3|ret33 rqu25
N2 1416>1416 f0 n6.7/67 w92/189 r1.1 L3.7 S51|lre3.3 com2.2|rqu22 ret18.5
N3 1416>1415 f0 n6.2/67 w85/203 r1.1 L3.6 S50|lre2.9 com2.1|rqu48 ret26
10,000/s, 5 s
B1 10013>2840 f23636 n3466/5655 r5.2 L3.6 S37|cli1458 com900|cli4992 com373
B2 10013>2549 f24075 n3685/5542 r4.8 L3.2 S36|cli1364 com873|cli4698 com693
B3 10013>2511 f22135 n4076/5258 r5.0 L3.2 S35|cli2366 com448|cli4214 com600
N1 10013>7930 f5653 n347/1493 r0.5 L5.7 S65|com175 cli161|com1365 cli249
N2 10013>7868 f6738 n366/1475 r0.4 L5.8 S52|com188 cli178|com1412 cli192
N3 10013>8461 f2941 n314/1429 r0.5 L5.7 S51|cli157 com155|com1350 cli228
5,000/s, 20 s
N1 4985>4983 f0 n9.1/39 r0.0 L5.9 S42|lre4.5 com2.7|ret35 lre8.5
N2 4985>4982 f0 n8.4/107 r0.0 L6.3 S41|lre4.0 com2.6|com132 cli33
N3 4985>4983 f0 n7.1/54 r0.0 L6.1 S38|lre3.4 com2.3|ret60 cli4.8
7,500/s, 8 s
N1 7473>7462 f0 n23/57 r0.0 L5.9 S55|lre9.9 cli5.5|ret17.2 rqu16.4
N2 7473>7463 f0 n17.1/62 r0.0 L6.0 S50|lre7.4 com4.3|ret40 rqu11.7
N3 7473>7460 f0 n18.2/64 r0.0 L5.9 S49|lre7.5 com4.7|cli31 ret28
20,000/s, 5 s (nearly all failures are admission refusals)
N1 20048>5680 f62360 n1091/1779 r1.9 L6.6 S58|com882 cli210|com1523 cli318
N2 20048>6469 f58011 n1010/1725 r1.3 L6.3 S52|com814 cli195|com1466 cli309
N3 20048>6916 f55543 n964/1724 r1.8 L6.1 S55|com770 cli194|com1457 cli332
region: calm, 30 s
N1 1419>1418 f0 n6.4/78 w100/200 L3.9 S48|lre2.9 com2.3|com26 ret26
N2 1419>1418 f0 n5.7/66 w91/168 L3.7 S46|lre2.6 com2.1|ret39 rqu15.9
N3 1419>1418 f0 n5.8/77 w89/178 L3.7 S46|lre2.6 com2.1|ret40 com33
region: drain
N1 1468>1468 f0 n6.0/71 w92/219 L3.8 S48|lre2.7 com2.2|ret28 rqu22
N2 1468>1468 f0 n5.9/77 w89/187 L3.8 S47|lre2.8 com2.1|ret36 rqu31
N3 1468>1468 f0 n5.7/69 w87/170 L4.1 S47|lre2.6 com2.1|ret41 rqu27
region: rule-burst
N1 5416>5377 f0 n65/212 w183/332 L4.8 S63|cli35 lre13.2|cli195 com22
N2 5416>5408 f0 n52/181 w171/292 L4.8 S62|cli22 lre13.3|cli107 com38
N3 5416>5405 f0 n47/187 w161/273 L5.2 S63|cli19.5 lre12.5|cli68 rqu59
region: recovery
N1 1406>1444 f0 n5.7/63 w96/206 L3.7 S47|lre2.6 com2.0|ret27 lre14.9
N2 1406>1412 f0 n5.6/62 w91/231 L3.7 S47|lre2.6 com2.0|ret24 rqu21
N3 1406>1415 f0 n5.4/54 w86/266 L3.7 S46|lre2.5 com1.9|rqu17.3 lre16.5
region: refresh
N1 1415>1405 f109 n7.3/1282 w131/1904 L3.6 S53|lre3.4 com2.5|com1277 cli115
N2 1415>1414 f17 n7.1/1067 w103/1810 L3.6 S52|lre3.4 com2.5|com472 ret420
N3 1415>1416 f3 n6.3/866 w102/1786 L3.6 S51|lre3.0 com2.2|com478 ret246
region: recovery
N1 1413>1412 f0 n5.8/236 w103/367 L3.7 S47|lre2.6 com2.1|cli209 com25
N2 1413>1412 f0 n5.5/69 w96/235 L3.8 S47|lre2.5 com2.0|ret32 rqu19.7
N3 1413>1412 f0 n5.2/62 w88/197 L3.8 S45|lre2.4 com1.9|lre21 rqu21
region: vm-burst (SWARM SATURATED)
N1 3411>1397 f17498 n1196/2534 w971/2529 L2.7 S87|com591 cli353|ret967 cli955
N2 3412>1678 f15158 n688/1805 w596/1296 L2.8 S87|com408 cli141|com1213 ret427
N3 3412>1757 f13971 n687/1784 w576/1239 L2.8 S87|com350 cli158|com1287 cli362
region: recovery
N1 1412>1676 f6 n7.9/778 w110/1029 r1.2 L3.6 S51|lre4.0 com2.6|com471 cli314
N2 1410>1541 f880 n9.1/1351 w135/890 r1.2 L3.6 S56|lre4.9 com2.8|com1358 cli116
N3 1411>1654 f161 n6.6/1020 w103/1173 r1.2 L3.6 S52|lre3.3 com2.2|com564 cli359
```
