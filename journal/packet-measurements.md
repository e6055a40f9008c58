# Measurements of the packet path

These are the full tables behind the summary in [docs/performance.md](../docs/performance.md). Most predate address sets, vhost-user ports and
connection tables in files.

## The classifier

The comparison needs Debian's `libdpdk-dev` (22.11 here), `gcc`, `pkg-config`, and a directory of ClassBench rule files. These figures use
the sets in `classbench/` of the `neurocuts/neurocuts` repository.

```sh
cargo build --release
python3 benchmarks/classifier/generate.py CLASSBENCH_DIRECTORY /tmp/cases --seed 5
python3 benchmarks/classifier/compare.py /tmp/cases --duration-ms 50 --build-timeout-s 45 --peer-memory-gb 5
cargo run --release -p epochwall-classifier --example measure_changes -- /tmp/cases/small/*/00.rules
```

`compare.py` alternates `epochwall bench classify` and DPDK's `rte_acl` three times on one core, and fails if any match differs. Both
classify 262,144 pre-parsed IPv4 headers in batches of 64. `rte_acl` gets huge pages, and the best of its instruction sets and of two
memory settings; a setting that does not build within the limits is left out. The index was tuned on other seeds, with the
same ClassBench files and generators.

The machine is a 32-vCPU AMD EPYC (Zen 5) virtual machine with AVX-512. Other jobs kept it busy, so single runs vary by 2x, a set's ratio by
about 30% and means by about 10%. A second, idle machine, an EPYC (Zen 3) with AVX2 only, ran the small sets and the nine large and hostile sets
closest to their goals, on seed 7 and four cores at once.

### Goals

Ratios are to `rte_acl`, over uniform, skewed and miss-heavy traces. Mpps is millions of packets per second. Zen 5 ranges cover two runs.

| Case | Goal | Zen 5 | Zen 3 | Result |
|---|---|---|---|---|
| 10,000 to 100,000 rules, geometric mean | 4x | 4.4x to 5.0x | Not measured | Met |
| The same, each set on each trace | 2x | 9 to 11 of 13 sets; lowest 1.2x to 1.3x | 1 of 5 sets; lowest 1.0x | Missed |
| 800 rules, geometric mean | 2x | 2.5x | 2.2x | Met |
| 40 interleaved policies, geometric mean | 5x | 5.3x to 6.0x | Not measured | Met |
| Hostile sets, lowest rate | 5 Mpps | 18; worst run 15.5 | 17 on four sets | Met |
| Hostile sets, each on each trace | 1x | `hot-buckets` 0.89x to 1.05x; the others 1.1x or more | `hot-buckets` 0.92x; three others 1.1x or more | Missed on one set |
| Built against the bound above | 1 Mpps | 2.1; 1.4 with IPv6 | 1.6; 1.1 with IPv6 | Met with AVX-512 or AVX2; missed with SSE4.2 |
| Bytes per IPv4 rule, realistic sets | 48 | 29 to 46 | | Met |
| One-rule `apply_delta` at 20,000 rules, p99 | 200 µs | 6 to 14 µs; up to 93 µs from a cold cache | | Met |

The large security group is below 2x in every run: most of its packets need a table probe and the remainder, while `rte_acl`'s tries for one address
field fit the cache. `acl2_100k`, `acl1_10k` and the blocklist are near 2x, above or below it by run. The IPv6 worst case embeds the IPv4 one, so it restricts
7 of the 11 fields; an attack on all 11 has not been measured. `rte_acl` takes 0.2 to 29 s to build the large and hostile sets, and could not build two of them.

### Lookups

Each cell is Epochwall's median Mpps (its worst run) / `rte_acl`'s median. A uniform trace has random points of random rules, and a
skewed trace chooses the rules with Zipf popularity. In a miss trace, half of the headers are random and the others leave a rule in one
field. Sets named `-sample`, generated large sets and hostile sets have 20,000 rules. On `diagonal`, the faster setting of `rte_acl`
did not build in this run; it reached 15 to 17 Mpps in the other.

| Case | Uniform | Skewed | Miss | Bytes per rule |
|---|---|---|---|---|
| small/acl1_1k | 67.7 (66.3) / 51.4 | 66.2 (55.9) / 44.9 | 76.4 (75.7) / 39.2 | 41 |
| small/acl3_1k | 112.8 (61.7) / 26.9 | 134.2 (107.8) / 49.6 | 73.5 (60.3) / 26.6 | 46 |
| small/blocklist | 222.1 (217.3) / 68.4 | 138.2 (130.0) / 56.8 | 286.8 (153.9) / 63.1 | 30 |
| small/fw1_1k | 61.6 (57.6) / 34.6 | 97.0 (61.1) / 49.2 | 91.3 (61.4) / 46.5 | 41 |
| small/ipc1_1k | 55.5 (52.8) / 43.0 | 54.6 (50.3) / 44.0 | 74.4 (71.2) / 40.6 | 39 |
| small/microsegment | 152.6 (101.7) / 34.2 | 188.4 (131.7) / 56.4 | 249.7 (247.8) / 48.4 | 30 |
| small/network-acl | 157.1 (151.1) / 41.0 | 148.9 (144.7) / 40.1 | 251.2 (241.5) / 45.0 | 30 |
| small/security-group | 64.4 (63.1) / 43.5 | 69.4 (67.1) / 43.5 | 105.4 (101.0) / 43.1 | 31 |
| large/acl1_10k | 89.7 (88.5) / 39.0 | 89.9 (79.4) / 26.6 | 65.4 (61.6) / 28.5 | 34 |
| large/acl2_100k | 13.6 (10.4) / 5.2 | 13.7 (12.9) / 7.3 | 15.5 (15.4) / 6.4 | 31 |
| large/acl2_100k-sample | 31.8 (31.0) / 7.4 | 29.3 (28.8) / 7.0 | 28.4 (27.8) / 6.9 | 31 |
| large/blocklist | 55.4 (55.1) / 26.7 | 58.1 (56.1) / 24.2 | 51.0 (47.3) / 16.8 | 31 |
| large/fw1_100k | 26.0 (20.1) / 3.2 | 24.2 (20.7) / 4.4 | 21.5 (19.2) / 4.3 | 31 |
| large/fw1_100k-sample | 91.0 (86.7) / 8.0 | 98.9 (83.3) / 8.9 | 71.2 (69.6) / 7.6 | 34 |
| large/fw1_10k | 125.3 (123.8) / 10.0 | 140.8 (115.7) / 9.2 | 95.1 (75.3) / 8.4 | 36 |
| large/ipc1_100k | 79.3 (70.2) / 4.6 | 88.1 (49.9) / 5.5 | 59.6 (51.9) / 5.2 | 32 |
| large/ipc1_100k-sample | 94.2 (93.5) / 10.5 | 55.4 (42.2) / 9.6 | 45.9 (41.9) / 6.0 | 31 |
| large/ipc1_10k | 65.3 (46.4) / 17.9 | 62.7 (62.2) / 17.5 | 68.2 (58.8) / 19.6 | 34 |
| large/microsegment | 58.0 (55.2) / 17.3 | 84.9 (54.6) / 15.9 | 99.0 (97.4) / 20.5 | 29 |
| large/network-acl | 147.0 (132.5) / 24.1 | 161.9 (160.5) / 27.7 | 248.9 (141.4) / 18.5 | 31 |
| large/security-group | 48.9 (47.5) / 35.4 | 63.6 (61.3) / 47.5 | 80.2 (56.9) / 34.1 | 34 |
| interleaved/mixed | 39.8 (38.9) / 5.5 | 24.4 (24.2) / 4.9 | 22.0 (21.9) / 5.2 | 35 |
| hostile/diagonal | 39.6 (37.3) / 2.2 | 35.2 (35.1) / 2.0 | 32.4 (31.1) / 2.4 | 155 |
| hostile/hot-buckets | 20.3 (20.0) / 17.8 | 18.5 (18.0) / 17.6 | 43.7 (40.1) / 26.8 | 131 |
| hostile/midpoint | 194.1 (103.1) / 119.3 | 97.8 (95.2) / 78.2 | 84.3 (72.4) / 50.4 | 141 |
| hostile/nested | 43.7 (42.9) / 21.5 | 38.5 (37.3) / 21.2 | 31.8 (29.2) / 18.6 | 109 |
| hostile/port-grid | 34.4 (33.7) / 27.3 | 36.4 (30.0) / 27.8 | 40.5 (29.3) / 24.8 | 152 |
| hostile/port-overlap | 167.5 (160.7) / 111.1 | 97.7 (97.6) / 74.0 | 78.8 (76.7) / 49.0 | 141 |
| hostile/port-stripes | 28.5 (27.9) / - | 29.7 (29.1) / - | 43.1 (41.8) / - | 31 |
| hostile/prefix-midpoint | 59.4 (54.1) / 2.1 | 64.2 (54.5) / 2.1 | 18.1 (17.4) / 1.9 | 181 |
| hostile/prefix-pairs | 189.1 (158.3) / 6.5 | 204.5 (204.4) / 7.2 | 267.0 (152.1) / 6.2 | 31 |
| hostile/random-scale | 43.2 (40.9) / 4.3 | 43.8 (42.9) / 5.4 | 32.7 (22.4) / 4.7 | 32 |
| hostile/single-field | 86.0 (84.6) / - | 88.3 (70.8) / - | 84.1 (81.2) / - | 31 |
| hostile/sparse-overlap | 17.9 (15.5) / 2.5 | 20.3 (18.3) / 2.7 | 18.7 (16.6) / 2.6 | 170 |

Other paths, in Mpps with the uniform trace (`bench classify --ipv6`, `--instruction-set`), median of three runs (the worst):

| Case | IPv4, AVX-512 | IPv6 | AVX2 | SSE4.2 |
|---|---|---|---|---|
| small/acl1_1k | 71.3 | 35.8 | 49.2 | 22.2 |
| large/fw1_10k | 79.5 | 41.2 | 55.2 | 25.7 |
| large/acl2_100k | 15.1 | 9.7 | 9.5 | 3.6 |
| interleaved/mixed | 27.2 | 17.3 | 19.0 | 7.7 |
| Built against the bound, slowest of five cases | 2.1 (2.1) | 1.4 (1.4) | 1.6 (1.6) | 0.8 (0.7) |

### Builds and changes

`measure_changes` times builds and changes on ClassBench files. The table has the range of three runs on the busy Zen 5 machine, with the rules
of `bench fleet` (both directions and families) and a warm cache. Changes alternately add and remove rules, and include freeing the old version.

| Rules | Build | Change of one rule | Of 100 rules | Of 500 rules | One-rule changes per rebuild |
|---|---|---|---|---|---|
| 800 | 77 to 111 µs | 1.0 to 1.3 µs | 15 to 22 µs | | 90 |
| 20,000 | 1.2 to 2.1 ms | 1.9 to 2.4 µs | 28 to 47 µs | 120 to 200 µs | 430 |
| 100,000 (one run) | | 13 µs | 82 µs | 450 µs | |

The part of a change that grows with the policy is the copy of its slots. A change from a cold cache takes 10 to 70 µs. A build's peak memory is 70 to
110 bytes per IPv4 rule.

## Rule sets and files

`cargo run --release -p epochwall-policy --example rule_benchmark`, on one core of a shared 32-core AMD EPYC virtual machine.
Each rule has a 13-character id, two IPv4 prefixes and a TCP port. Times are medians; a change adds or removes one rule.

| | 800 rules | 20,000 rules | 100,000 rules |
|---|---|---|---|
| Bytes per rule, on the wire and on disk | 31.0 | 31.0 | 31.0 |
| Apply a patch (store) | 0.8 µs | 2.0 µs | 7.9 µs |
| Compute the delta (store) | 1.2 µs | 0.7 µs | 0.9 µs |
| Apply the delta (agent) | 0.8 µs | 2.0 µs | 7.9 µs |
| Free the old version | 0.1 µs | 1.0 µs | 4.5 µs |
| Decode and validate the whole policy | 17 µs | 0.24 ms | 1.3 ms |

| File of 100,000 rules | YAML | JSON | CSV | ClassBench | AWS | Neutron API | OpenStack CLI CSV |
|---|---|---|---|---|---|---|---|
| Size | 17 MB | 23 MB | 7 MB | 8 MB | 9 MB | 19 MB | 6 MB |
| Parse and validate | 0.41 s | 0.14 s | 0.08 s | 0.08 s | 0.23 s | 0.16 s | 0.22 s |

## The pipeline

In Bash, with `CPU` set to the first of ten idle CPUs (2 for these figures):

```sh
bench="taskset -c $CPU,$((CPU + 1)) epochwall bench pipeline --repeats 1 --duration-ms 2000"
$bench --worker-cpus $((CPU + 2))
$bench --worker-cpus $((CPU + 2)) --ipv6
$bench --workers 8 --worker-cpus $(seq -s, $((CPU + 2)) $((CPU + 9))) --scenario steady,large-changes
```

The benchmark runs the agent's workers on prepared minimum-size frames in memory, so it excludes system calls for I/O.
The host has 20 VMs with three or four policies each, 50,000 generated security-group rules, and 1M connections whose
popularity follows Zipf's law. 2% of packets are unsolicited SYNs. A wrong verdict on any packet fails the run.

A percentage compares two such hosts, one of them undisturbed, which alternate every 50 ms. Each figure is the median of
three runs, with the worst in parentheses, on an otherwise idle 32-vCPU AMD EPYC virtual machine on a shared host.

| Case | Scenario | Result | Goal |
|---|---|---|---|
| IPv4, one worker | `steady` | 15.2M packets/s (14.5M) | 10M |
| IPv6, one worker | `steady` | 15.3M packets/s (15.0M) | 6M |
| Every packet opens a connection and evicts one | `new-connections` | IPv4 5.9M (5.7M); IPv6 5.5M (5.3M) | 2M |
| 8 workers over one | `steady` | 8.8x (8.6x); 138M packets/s | 7x |
| Rate during 300 changes/s to random policies and one 20,000-rule replacement per second | `changes` | IPv4 97% (96%); IPv6 95% (95%) | 90% |
| The same, all to the 20,000-rule policy | `large-changes` | IPv4 95% (94%); IPv6 95% (95%) | 90% |
| The same, all to the policy that every VM tries first | `shared-changes` | IPv4 94% (92%); IPv6 94% (94%) | 90% |
| The same, with rules for all addresses and destination ports | `wide-changes` | IPv4 92% (92%); IPv6 92% (92%) | 90% |
| As `changes`, to rules that have connections | `matching-changes` | 97% (95%) | 90% |
| 300 replacements per second of the policy that every VM tries first | `shared-replacements` | 72% (70%); 10.4M packets/s | |
| One-rule change at 20,000 rules until the worker uses it, p99 | `large-changes` | 135 µs (152 µs) | 200 µs |
| The same with 8 busy workers, over 4 s | `large-changes` | 164 µs (168 µs); p50 51 µs | 200 µs |
| Export and import of 1,000 connections into an unused table | `transfer` | p50 22 + 138 µs; p99 47 + 245 µs (77 + 357 µs) | Well inside 1 ms |
| The same for 100,000 | `transfer` | p50 1.8 + 7.1 ms; slowest import 46 ms | |

The 19 neighbors of a disturbing VM keep their share of worker time, to within 0.5%. Next to a flood they filter about 2%
fewer packets in that time. `ordinary-neighbor` has no disturbance, and shows the error of the method.

| First VM | Scenario | Lowest neighbor's time, of an equal share | Rate of all neighbors | Rate of the slowest |
|---|---|---|---|---|
| Ordinary | `ordinary-neighbor` | 99.9% (99.9%) | 101% (101%) | 98% (98%) |
| 16 hostile 20,000-rule policies | `hostile-neighbor` | 99.7% (99.5%) | 101% (100%) | 98% (97%) |
| Connection flood | `flooded-neighbor` | 99.9% (99.9%) | 98% (97%) | 95% (92%) |

A change of up to 16 rules costs each VM a scan of about two bytes per connection, for each rule that can revoke one. Only
the connections that such a rule matches are classified again. All connections that the policy can affect are classified
again, each at its next packet, after a larger change, a replacement, a rule that matches more than 1,024 connections, or
scans of more than 1.5 MiB. `shared-replacements` is that case at every change. In `changes`, `large-changes`, `shared-changes`
and `wide-changes`, the source ports of each changed rule exclude all traffic, so those changes cost only the scan.

The 80 µs of a turn assume that the VM's indexes are in the cache. Next to the 16 hostile policies, which are not, a
change waits 97 µs (101 µs) for the worker at p99, and up to 290 µs when other processes compete for the L3 cache. A
change waits for every worker that is inside a batch, also for one that the kernel has descheduled: on an overloaded
machine the p99 with 8 workers reached 8 ms. Give busy workers CPUs of their own with `--worker-cpus`. With more workers
each has fewer VMs in its cache, so scaling can exceed 8x.

Hit counters and the drop log cost a median of 1% of the `steady` rate and 4% of the `new-connections` rate, against a
goal of 5%. That is over six alternations with a build without them; single pairs ranged from -6% to 19%, and from -2%
to 10%. [hypervisor.md](../docs/hypervisor.md) has the rates through real ports.

## Real VMs

Measured in a 32-core AMD EPYC virtual machine that was busy with other work, so trust the ratios more than
the absolute figures. The rules are evenly spaced lines of ClassBench's `acl2_100k` and `fw1_100k`, from the NeuroCuts repository.

### Ports

`scripts/benchmark_ports.py --rules FILE --cores SENDER FILTER RECEIVER`, on CPUs 12, 14 and 16: 20,000 rules, veth pairs, and 60-byte frames that each open a connection.
Median and range of three alternating runs. With steering, one core does all the work from the uplink's queue to the VM's interface.
Without, the kernel's share runs on the sender's core, and the agent has a second one.

| | Rules | Epochwall | nftables, interval sets | nftables, rule list | Unfiltered bridge |
|---|---|---|---|---|---|
| 1000 new flows/s, with steering | `acl2` | 176 (153–176) | 48 (46–51) | 2.6 (2.0–2.7) | 519 (443–539) |
| | `fw1` | 149 (146–175) | 6.5 (6.1–7.2) | 2.4 (2.3–2.7) | 469 (445–574) |
| 1000 new flows/s, without | `acl2` | 275 (271–331) | 49 (36–50) | 2.2 (1.9–2.4) | 268 (249–338) |
| | `fw1` | 308 (230–329) | 5.8 (5.2–7.0) | 2.0 (1.4–2.3) | 296 (289–324) |
| One TCP stream, Gbit/s | `acl2` | 8.4 (8.1–10.1) | 9.1 (8.9–9.4) | 9.0 (8.5–10.6) | 9.0 (8.9–9.0) |
| | `fw1` | 6.9 (6.3–7.9) | 7.1 (7.1–7.2) | 6.8 (6.6–7.3) | 6.7 (6.7–7.2) |

On one core, that is 3.7 and 23 times the faster nftables form. The rule list is the equivalent rule set; interval sets ignore
priorities, which works here because every rule allows. The kernel takes over 90% of the agent's core, so **real ports stay far below
2M packets/s per worker**, which the filter alone exceeds. Without steering, the sender is the limit for the bridge, and nearly so for
the agent.

### Migration

`scripts/check_live_migration.py`, 20 migrations of a 128 MiB guest with a 30 ms downtime limit:

| | Median | Range |
|---|---|---|
| From the end of QEMU's copy until the target runs | 4.0 ms | 2.8–9.1 ms |
| Longest TCP round trip, usually one 200 ms retransmission timeout | 231 ms | 84–264 ms |

### Restart

`scripts/benchmark_restart.py --rules acl2_100k --repeats 7` on four cores: 50,000 rules, 250,000
connections, and a ping every millisecond, or about every 10 ms while none is answered. The figures are the longest gap between replies
in ms, as the range of three runs' medians and the maximum. `--descriptor-store` emulates systemd's; its own time to start a process is
not included.

| | One port | One port, `--descriptor-store` | 20 ports, `--descriptor-store --idle-ports 19` |
|---|---|---|---|
| Takeover, which loses no ping | 3.1–3.4; 7.0 | 3.1–7.7; 9.4 | 3.8–7.9; 9.6 |
| SIGTERM and a start | 95–105; 147 | 75–105; 127 | 99–120; 172 |
| SIGKILL and a start | 113–134; 145 | 73–86; 105 | 93–107; 120 |

A stop and start is at about its goal of 100 ms, and often misses it. After a crash, the unit's `RestartSec` adds 100 ms.
