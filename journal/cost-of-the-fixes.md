# What the fixes of release 0.3 cost

Commit 818a215 beside c273afd: release builds, three alternating runs on an otherwise idle virtual machine with 32 AMD EPYC cores. Commit 818a215 has most fixes,
but not the last repairs of TCP tracking, recovery and leases.

| Measurement | c273afd | 818a215 |
|---|---|---|
| Narrow change, p50, ms | 3.02, 2.97, 2.92 | 3.37, 3.18, 3.26 |
| Narrow change, p99, ms | 7.8, 7.7, 7.4 | 9.1, 8.0, 11.0 |
| Wide change, the slowest of 66, ms | 15.5, 15.7, 15.1 | 18.9, 17.2, 18.3 |
| Staging, p99, ms | 13.8, 13.5, 13.2 | 13.5, 12.4, 14.1 |
| Cutover, p99, ms | 5.2, 5.3, 5.1 | 6.8, 6.2, 5.4 |
| CPU time of a whole run, s | 190, 188, 187 | 241, 235, 236 |
| Established connections, M packets/s | 11.4, 11.1, 14.6 | 10.9, 11.0, 11.1 |
| New connections, M packets/s | 4.0, 5.9, 6.2 | 5.7, 5.7, 4.3 |

The changes come from `epochwall bench fleet --scenario production --hosts 200 --duration 30`, in which no run had a violation, a failed operation or a drop. The packets
come from `epochwall bench pipeline --worker-cpus 4 --duration-ms 2000 --repeats 1` with `--scenario steady` and `new-connections`; their runs vary by more than the builds differ.

The median p99 of a narrow change is 18% higher, and the CPU time 26%. The CPU time was not traced to a fix. Each agent now writes its position for each change, which is the first suspect.

At 6142dff, without LTO and with `--repeats 3`, the medians of three alternating runs were 8.5, 8.3 and 8.1M packets/s for established connections (c273afd: 7.9, 8.3, 7.9), and 2.9, 2.7 and 2.9M for
new ones (2.6, 2.7, 2.6).

At 37fa6fa0, which lacks only two small repairs, without LTO, in three alternating runs on the same kind of machine. The latencies are of the 7,133 one-rule edits of a run, and the packet rates are medians of three
repeats of 1 s.

| Measurement | c273afd | 37fa6fa0 |
|---|---|---|
| One-rule edit, p50, ms | 3.7, 4.2, 3.8 | 4.7, 4.3, 4.6 |
| One-rule edit, p99, ms | 7.0, 7.8, 7.5 | 9.8, 8.6, 9.1 |
| Cutover in an evacuation, p99, ms | 6.0, 8.0, 6.1 | 13.2, 9.5, 9.6 |
| CPU time of a whole run, with the packet benchmarks, s | 233, 246, 236 | 324, 312, 320 |
| Established connections, M packets/s | 7.8, 6.4, 7.8 | 7.4, 6.9, 7.3 |
| New connections, M packets/s | 2.6, 2.3, 2.8 | 1.6, 1.5, 1.5 |

The median p99 is 22% higher, and the CPU time 36%. New connections, each of which evicts another in that scenario, are 40% slower, and below 2M a second for one worker. By reading, the
[record of evicted flows](bugs/bug-evicted-flows-are-forgotten.md) causes that.

At 01548517, without LTO, in three alternating runs of the fleet benchmark alone, the p99 of a one-rule edit was 8.2, 8.1 and 8.6 ms (c273afd: 6.4, 6.6, 6.7), or 23% higher.
The CPU time was 284, 291 and 294 s (203, 201, 202), or 44% higher. The packet rates were not measured again.

Real ports, restarts and large fleets were not measured again.
