# Performance of release 0.1, whose relays applied the log

Figures are from commit `7ed6017` unless another is named. A **narrow** change affects under 5% of the VMs; the **wide** one, one VM in twelve.

## One machine

All nodes and the driver share one otherwise idle virtual machine: 32 AMD EPYC cores, one virtual disk (`fdatasync` 0.4 ms), loopback,
TLS and durable writes. Times are p50 / p99 in milliseconds. No run had a promise violation or a failed operation. `CASE` below stands for:

```sh
cargo build --release && python3 scripts/benchmark_fleet.py CASE
```

### The storm

`storm --hosts N --duration 20` (12 s at 3,000 hosts), alternately with the first working version (commit 32993df, `baseline`). Each cell is the range of three runs. A run has
at most 10 wide changes and about 150 migrations, so their p99 is at or near the maximum.

| | Goal | 1,000 hosts | 3,000 | 10,000 |
|---|---|---|---|---|
| Narrow change, p50 | 2: **missed** | 3.0–3.3 | 3.2–3.4 | 2.7–2.9 |
| Narrow change, p99 | 10 | 6.1–7.1 | 6.6–7.4 | 9.2–13: **missed** once |
| Wide change, p99 | 50 | 14–17 | 24–28 | 56–60: **missed** |
| Staging, p99 | 50 | 7.4–8.7 | 9.3–24 | 13–15 |
| Cutover call, p99 | 20 | 4.6–5.2 | 5.5–6.0 | 7.0–9.2 |
| Cutover gap, p99 | 1 | 0.7–1.4: **missed** once | 0.7–1.5: **missed** twice | 0.8–1.3: **missed** twice |
| MiB per store / relay / agent | 4,096 / 2,048 / 8 | 104 / 61 / 5.0 | 251 / 142 / 4.7 | 678 / 392 / 4.9 |
| `baseline`: narrow p50 | | 3.2–3.9 | 3.6–3.7 | 3.2–3.8 |
| `baseline`: narrow p99 | | 6.9–8.3 | 10–11 | 54–454 |
| `baseline`: wide p99 | | 12–13 | 28–32 | 88–384 |
| `baseline`: staging; cutover call; gap | | 10–12; 4.7–6.4; 0.5–0.8 | 22–26; 21–23; 0.7 | 64–118; 45–95; 0.7–2.3 |

At 10,000 hosts, a wide change is bound by the 32 cores that all nodes share: 8,100 agents take about 100 µs each, and their relays 50.
The median is about 15 thread wake-ups in series and one `fdatasync`. It varies with the physical host's other tenants, from 2.3 to 3.3 ms.

### Other loads

At 1,000 hosts unless the case starts its own. A range is of three runs.

| `CASE` | Goal | Result |
|---|---|---|
| `storm --hosts 1000 --duration 9 --changes-per-second 3000 --tenant-changes-per-second 10000` | Narrow p99 25 | 9 / 22, 19 / 43 and 33 / 78: **missed** twice. Each host gets 120 changes per second |
| `storm --hosts 1000 --duration 9 --abusive-changes-per-second 3000` | 429s; the others' p99 at most doubles | 94% throttled; p99 5.9, 7.5 and 22: **missed** once |
| `idle` | Agent 0.1% of a core | 0.02% |
| `staging` (20,000 rules, 100 migrations) | 25 | 11 / 14 |
| `gap 1000` (connections, under 100,000 packets/s) | 1 | 0.3 / 0.3–0.7 |
| `gap 100000` | | 0.3 / 0.5–0.8 |
| `agent-restarts` (20 kills in the storm, until every gate is open) | 500 | 72 / 94 |

### Faults

`faults` runs these in turn in a storm on 1,000 hosts with 3 relays. Healthy hosts dropped nothing.

| Fault | Goal | Slowest narrow change |
|---|---|---|
| Leader killed | 1,000 | 574 |
| Relay killed | 500 | 61 |
| Relay silent | 500 | 283 |
| Every relay killed and restarted | No drop | 468 |
| 40 writes of 20,000 rules, with a snapshot threshold of 1 MiB | No drop | 13 |
| A follower returns with an empty disk | No drop | 15 |
| Host silent | 5,500 if the change touches it | 4,796; others 9 |
| Rack silent | The same | 5,129; others 21 |

### Store outage

`outage 600` kills all three store nodes of a 100-host cluster for ten minutes, and one of its three relays after 200 s. This run, at commit `0e68fdc`, shared
the machine with other work.

| Figure | Result |
|---|---|
| Permitted probes that were forwarded | 477,600 of 477,600; the hosts counted 0 dropped VM-seconds |
| A change while one store node runs | 503: "a majority of the store's voters must run and reach each other" |
| A staged migration, by `local release` | The source closed and the target forwarded |
| From a ready store node to a change enforced on every host | 25 ms (goal 5 s) |
| New sessions, and snapshots loaded by relays | 0 and 0 |
| From killing every store and relay until the last host stopped | 4.98 s (the lease is 5 s) |

Changes block only if a silent host's witnesses have also lost their majority. The 504 then names the hosts and witnesses, and
`host fence` is [the way out](../docs/operations.md).

## 30,000 hosts on 40 machines

Each machine is an 8-vCPU AMD EPYC virtual machine: three store nodes, the driver, and 36 with 833 agents and one relay each, so 104
agents share a core. The fleet has 600,000 VMs and 32M rules, with durable writes and TLS. Traffic between machines passes through a
user-space tunnel. Speeds vary between runs, and processors by up to 2x between machines.

```sh
epochwall dev plan --dir plan --hosts 30000 --machine-zones \
    --store-machines m{0..2} --relay-machines m{4..39} --agent-machines m{4..39}
epochwall bench fleet --cluster plan --scenario storm --hosts 30000 --duration 40   # after `dev start` on each machine
benchmarks/network_floor.py --peers m{1..39} --fanouts 1 20 36 --directory /var/tmp  # with --serve 30 on the peers
```

With `--machine-zones`, agents use the relay on their own machine, so that hop costs no network round trip here. `baseline` has no zones.

The network's round trip is 3.0 ms (p99 7.8), and `fdatasync` takes 0.4 ms. The **floor** adds a round trip from the client, one to a
follower, a sync, and one round with 20 or 36 relays; for its p99, only the last is taken at its p99. Where the floor exceeds a goal, the
goal becomes three times the floor.

Every change waits for the slowest machine, where a wide one wakes 670 agents on eight cores. Other tenants took 1% to 25% of each machine's CPU time.
Four machines that lost 24% to 54% had been replaced first. The last column has four runs with some of those, two at `18c46e5`.

| p50 / p99, ms | Three runs | `baseline`, one run | Floor | Goal | Result | With slow machines |
|---|---|---|---|---|---|---|
| Narrow change | 15–18 / 32–37 | 63 / 297 | 13 / 22 | 2 / 10 | Within 3x of the floor | 17–33 / 42–125 |
| 50,000-VM change | 71–78 / 128–160 | 281 / 477 | 14 / 28 | p99 50 | **Missed** | 78–195 / 105–333 |
| Cutover gap | 2.6–2.8 / 8.6–10 | 2.5 / 60 | 3.0 / 7.8 | p99 1 | Within 3x of the floor | 2.3–2.6 / 7.2–19 |
| Cutover call | 12–17 / 25–31 | 18 / 105 | | p99 20 | **Missed** | 11–30 / 24–62 |
| Staging call | 20–25 / 40–42 | 31 / 241 | | p99 50 | Met | 19–36 / 44–71 |

Each run has about 12,000 narrow changes, 350 migrations, 52,000 probes and 20 wide changes, whose p99 is therefore their maximum. None
had a failed operation, a violation or a dropped VM-second. The gap is a round trip on the source's clock, of which half is the real gap.
Without zones, the tunnel carries every update, which explains part of `baseline`'s figures: an earlier build then gave narrow 25 / 119 and wide 106 to 299.

![Latency over time in the second run](storm-30000-hosts.png)

| Case | Measured | Goal | Result |
|---|---|---|---|
| Memory, proportional set size | Agent 5.5 MiB on average and 9.4 at most; relay 1.2 GiB; store 2.0 to 2.2 GiB | 8 MiB at 50,000 rules; 2 GiB; 4 GiB | Met |
| Agent's CPU time | 0.03% of a core | 0.1% when idle | Met |
| Cold start, until a probe finds every gate open | 119 s, with nothing dropped; `baseline` 139 s | 180 s | Met |
| 3,000 changes/s | Narrow 70 / 388 ms; 32 / 84 on other machines, with an earlier build | p99 25 ms | **Missed** |
| One tenant sends 3,000 requests/s | 93% are refused; the others' p99 is 109 ms, against 32 to 37. In 13 of 15 seconds it is under 50 | At most 2x | **Missed** |
| `cluster status`; `host list --all` | 70–83 ms; 299–346 ms | 200 ms | Met; **missed** |

Faults during a storm. Healthy hosts dropped nothing.

| Fault | Slowest change | Goal | Result |
|---|---|---|---|
| Leader killed | 758 ms | 1 s | Met |
| Relay killed | 431 ms | 500 ms | Met |
| Relay paused | 448 ms | 500 ms | Met |
| One machine of 833 hosts cut off | 5.1 s; other changes 79 ms | 5.5 s | Met |
| Every relay killed, and restarted 1 s later | 28 s, while the replicas load | Nothing dropped | Met |
| A follower's disk limited to 20 operations/s | 108 ms | Nothing dropped | Met |

## Sizing

| Role | Count | Cores | Memory | Disk |
|---|---|---|---|---|
| Store node | 3 or 5 | 8; the leader uses 0.7 in the storm | 4 GiB at 600,000 VMs and 32M rules | 6 GB with fast `fdatasync` |
| Relay | One per 1,000 hosts, and at least 3 | 4; it uses 0.3 | 2 GiB, whatever its share of the hosts | None |
| Agent | One per host | One per worker, and under 0.1% of one for control | 8 MiB, plus connection tables | Its connection tables, during a restart |

**Estimate for 100,000 hosts**, not measured. Every relay holds the whole state, so it would need about 4 GiB, and a store node 7 GiB. The
leader sends every loaded byte to 100 relays, which makes a cold start about ten times as long, and is the first limit. Next, the leader
handles a report in about 1 µs on one thread, so a change on 80,000 hosts would take at least 80 ms.
