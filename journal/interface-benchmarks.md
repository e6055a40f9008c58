# Measurements of the API, the commands, the links and the store

These were taken for release 0.1 and stood in the manual's API, command, security and store pages. They were not repeated after the protocol's rewrite.
docs/benchmarking.md has the commands.

## One tenant's flood

One tenant that sends ten times the fleet's load should at most double the others' p99. The first seconds are the worst, because they include
the tenant's burst.

```sh
epochwall bench fleet --scenario storm --hosts 1000 --duration 3 --abusive-changes-per-second 3000
```

| Narrow changes of the other tenants | p50 | p99 |
|---|---|---|
| Without the flood | 3.3, 2.9, 2.6 ms | 5.9, 5.9, 4.7 ms |
| With it | 3.8, 3.5, 3.5 ms | 10.8, 10.1, 12.0 ms |

These are three alternating runs of a build with tracing, on an otherwise idle 32-core AMD EPYC virtual machine. The ratios are 1.8, 1.7 and 2.6, so
one run missed the goal. `scripts/benchmark_api.py flood` measures a smaller case, with four hosts and load generators in separate processes.

## Commands

`scripts/benchmark_api.py commands` loads 40,000 policies, 33 million rules and 600,000 VMs into three store nodes, and
places 2,000 of the VMs on 100 hosts. It times each command five times, from process start to exit. The machine is a
32-core AMD EPYC virtual machine that other work kept at a load average of 50 to 80.

| Command | Median | Slowest |
|---|---|---|
| `cluster status` | 13 ms | 17 ms |
| `host list`; `policy list`; `vm list` (1,000 rows) | 9; 11; 18 ms | 15; 15; 20 ms |
| `vm list --host`; `--migrating`; with a tenant's token | 11; 9; 9 ms | 17; 15; 15 ms |
| `vm list --policy`, which scans every VM for an operator | 67 ms | 83 ms |
| `vm list --limit 10000` | 94 ms | 117 ms |
| `policy get`, 20,000 rules | 73 ms | 96 ms |
| `vm explain`, 100,000 rules | 17 ms | 18 ms |
| `policy apply`, 100,000 changed rules, until enforced on one host: JSON; CSV; YAML | 542; 510; 762 ms | 635; 596; 906 ms |
| `cluster backup` (one run) | 1.6 s | |

## Links

`cargo run --release -p epochwall-transport --example link_benchmark`, over loopback on a 32-core AMD EPYC virtual machine
at a load average of 40 to 85, with one server thread. Cells give the range of three runs. The baseline is tokio-rustls with a writer task per link.

| | Epochwall | tokio-rustls | Plain TCP |
|---|---|---|---|
| CPU per 100-byte message across 5,000 links, both ends | 18–20 µs | 21–22 µs | 15–16 µs |
| Process memory per idle link | 6.0 kB | 11.8 kB | 1.3 kB |
| New links per second, 5,000 clients at once | 400–490, with 7–8 retries per link | 430–620 | 11,000–30,000 |
| Round trip on an established link meanwhile, p99 | 10–12 ms | 1.9–7.3 s | 26–229 ms |
| Round trip behind a 16 MiB message, p50 | 3.4–8.2 ms | 25–37 ms | 10–11 ms |
| Bulk throughput | 0.41–0.51 GB/s | 0.43–0.61 GB/s | 1.2–1.3 GB/s |

## The store

Three voters ran as processes on one 32-core AMD EPYC VM, over loopback with TLS, and shared one virtual disk (ext4 without a journal). Other work kept the load
average between 55 and 90, so the benchmark ran at niceness -10. The state machine does nothing. Entries have 256 bytes and random arrival times; latency is from
proposal to `apply` on the leader. Ranges cover three runs, and single values one. No run had a failure or an unplanned election.

```sh
cargo run --release -p epochwall-consensus --example measure_commit -- latency --rate 300 --seconds 5
```

| Load | Arguments | Commit p50, ms | Commit p99, ms | Leadership confirmation p99, ms |
|---|---|---|---|---|
| 300 entries/s | `latency` | 0.9–1.3 | 6.9–22 | 3.1–4.3 |
| 3,000 entries/s | `latency --rate 3000` | 1.5–1.7 | 11–18 | 5.3–7.8 |
| 300/s, no disk | `--directory /dev/shm latency` | 0.4–0.6 | 1.7–4.5 | 1.9–2.7 |
| 300/s and continuous 4 MiB entries (180–220 MiB/s) | `latency --bulk-mib 4` | 11–13 | 29–44 | 7.8–8.5 |
| 300/s and continuous 64 MiB entries | `latency --bulk-mib 64` | 246–275 | 624–673 | 8.4–12 |
| 300/s while every voter writes 1,000 MiB (3 s) | `--state-mib 1000 latency --background snapshot-build` | 1.5–1.8 | 7.4–12 | 3.8–6.3 |
| 300/s while a follower receives 2,000 MiB (7.5 s) | `--state-mib 2000 latency --background snapshot-transfer` | 2.7 | 14 | 6.5 |

[leader-failover.md](leader-failover.md) has the time that changes wait when the leader is killed, paused or cut off.

After `kill -9` of all three nodes, with 120,000 entries since the snapshot, writes resume in 1.2 to 2.8 s with the state of 500 hosts, and in 4.5 to 7.2 s with that of
30,000 hosts (779 MB). These runs had normal priority:

```sh
cargo run --release -p epochwall-store --example measure_state -- --hosts 30000 --duration 40 --changes-per-second 3000 --snapshot-file fleet.backup
benchmarks/recovery.py --binary target/release/epochwall --backup fleet.backup --patches 120000    # as root
```

The first command also times the state by itself. A one-rule change takes 7 to 15 µs to apply, and the snapshot 0.5 to 0.8 s to encode, 1 s to read and 0.5 s to index.
