# What closing the wrong answers cost

**Problem.** The fixes since release 0.3 redesigned the connection tables, and added revocation records, term strides, witness slots and extension fields. The main job and the packet path had not been timed since.

**Later gains are measured from commit `ba783aec`, and from release 0.3 (`17fa28e8`).** On `ba783aec`, `epochwall bench fleet --scenario production --hosts 1000` had no violation,
failed operation or drop, in one run of 100 s with 188,288 probes. Narrow changes took 5.3 / 21.9 ms (p50 / p99), and wide ones 18.8 / 41.4.

## Method

The two commits ran alternately, three times each and without a warm-up, on an otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB. Every run is listed, in order.
**Both were built without LTO,** so the figures are not comparable with those of [the production build](production-build.md).

```sh
export CARGO_PROFILE_RELEASE_LTO=off CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16
cargo build --release -p epochwall
epochwall bench pipeline --scenario steady --worker-cpus 4 --json             # and new-connections; transfer with --repeats 1
epochwall bench fleet --scenario production --hosts 1000 --duration 20 --json
epochwall bench fleet --scenario storm --hosts 3000 --duration 14 --write-workload workload    # once, with 0.3
epochwall bench fleet --workload workload --json
fanout-peers floor --workload workload                                        # built from 0.3
```

No run had a violation, a failed operation, a drop or a crashed node. Latencies are in ms, and CPU time is in percent of a core during the replay. "Leader" is the busiest store node.
A change is the ratio of the medians. It is bold if the new median is worse than every run of 0.3.

## The main job

| `production`, 1,000 hosts, 20 s | 0.3 | `ba783aec` | Change |
|---|---|---|---|
| Narrow, p50 | 5.09, 4.79, 5.05 | 5.05, 4.99, 4.96 | -1% |
| Narrow, p99 | 21.6, 15.9, 17.0 | 16.8, 17.2, 16.4 | -1% |
| Wide, p50 | 19.72, 18.27, 19.15 | 19.78, 19.13, 19.74 | **+3%** |
| Cutover gap, p50 | 0.92, 0.79, 0.89 | 0.77, 0.78, 0.72 | -13% |
| CPU time of an agent | 0.704, 0.665, 0.688 | 0.651, 0.649, 0.643 | -6% |
| Of the leader | 73.4, 72.5, 75.1 | 76.4, 76.7, 75.8 | **+4%** |
| Of a relay | 52.3, 51.6, 53.8 | 54.6, 55.0, 54.3 | **+4%** |

| `storm`, 3,000 real agents, 14 s | 0.3 | `ba783aec` | Change | Floor, after each of the six runs |
|---|---|---|---|---|
| Narrow, p50 | 4.90, 4.59, 4.70 | 4.52, 4.84, 4.27 | -4% | 1.15 to 1.48 |
| Narrow, p99 | 20.9, 21.0, 19.6 | 13.6, 18.3, 14.6 | -30% | 2.7 to 3.4 |
| Wide, p50 | 52.8, 50.6, 51.3 | 47.3, 52.9, 52.0 | +1% | 7.5 to 9.6 |
| Wide, the slowest of about seven | 64, 62, 58 | 78, 82, 58 | **+26%** | 9.0 to 12.6 |
| CPU time of an agent | 0.265, 0.252, 0.260 | 0.243, 0.251, 0.238 | -7% | |
| Of the leader | 66.6, 65.0, 66.0 | 65.7, 70.2, 63.7 | 0% | |

The slowest wide change is one sample per run, and was not investigated. In `production` the wide p99 was 48, 34 and 37 before, and 29, 36 and 33 after.
The floor has no TLS, rules, leases or migrations. A narrow change takes about 3.5 times its p50 and 5 times its p99, and a wide one 6 times its p50.

## The packet path

| `bench pipeline` | 0.3 | `ba783aec` | Change |
|---|---|---|---|
| `steady`, M packets/s | 7.06, 7.96, 7.68 | 7.97, 7.70, 8.02 | +4% |
| `new-connections`, M packets/s | 1.67, 1.59, 1.65 | 1.83, 1.87, 1.86 | +13% |
| `transfer`: bytes per connection | 23.0 | 36.7 | **+60%** |
| Export of 1,000 connections, µs | 43, 27, 27 | 61, 63, 40 | **+126%** |
| Import of 1,000, µs | 248, 165, 162 | 276, 298, 190 | **+67%** |
| Export of 100,000, ms | 4.46, 2.84, 2.84 | 4.20, 4.18, 4.11 | +47% |
| Import of 100,000, ms | 22.3, 16.0, 15.9 | 20.3, 18.8, 18.6 | +17% |

**Moving a table became slower.** Its times are noisy, but its size is exact: a record has gained a type, a length, attributes and 16 bits of key, and a TCP record a second sequence number and the time at which it opened.

A second comparison, of `5db07d57` (0.3's packet path) with `a65a409c`, was less noisy. It had frame pointers, and two alternations of five runs each. Medians and ranges:

| `transfer` | `5db07d57` | `a65a409c` | Change |
|---|---|---|---|
| Export of 1,000 connections, µs | 29 (29 to 46) | 41 (41 to 66) | +41% |
| Import of 1,000, µs | 169 (161 to 266) | 195 (187 to 316) | +15% |
| Export of 100,000, ms | 3.01 (2.95 to 3.08) | 4.26 (4.22 to 4.90) | **+42%** |
| Import of 100,000, ms | 16.7 (16.1 to 17.1) | 19.5 (18.9 to 21.1) | **+17%** |

That is 12 ns more to export a connection and 28 ns more to import it. The larger records are the likely cause, by reading: a profile of the scenario was dominated by its set-up, and did not separate them from the merge rules.
Nothing was changed, because the fixes need those fields. The fleet's cutover gap did not grow, but its tables are nearly empty. The gap of a VM with many connections (`scripts/benchmark_fleet.py gap`) was not measured.

## At full size

One run each at 100,000 hosts found the same highest stable rate before and after the fixes; see [where the time goes](where-the-time-goes.md#the-highest-stable-rate-of-the-whole-mix).
