# History checks of release 0.1

These runs predate the protocol's rewrite. [history-check.md](history-check.md) has the design of the check.

Release builds, on 8-core virtual machines for commit `7ed6017` and on a shared 32-core one otherwise. Each run draws from all 177 kinds.

| Arguments | Commit | Acknowledged writes | Probes | Violations |
|---|---|---|---|---|
| `--hosts 500 --relays 6 --duration 1800 --faults 260 --seed 1` | `7ed6017` | 316,805 | 7,294,083 | None |
| The same, with seed 4200979389 | `7ed6017` | 308,487 | 7,490,761 | None |
| `--hosts 500 --relays 6 --duration 1500 --faults 220 --seed 5966`, with 76,432 clock steps | `7ed6017` | 261,090 | 6,040,423 | None |
| `--hosts 200 --relays 6 --duration 900 --faults 180 --seed 8151`, with 21,128 clock steps | `7ed6017` | 151,776 | 3,699,301 | None |
| `--hosts 30 --stores 5 --lease-ms 2000 --duration 500 --faults 200 --seed 32`, with 2,587 clock steps, without root | `30d56ee` | 45,428 | 1,388,438 | None |
| `--hosts 50 --relays 3 --lease-ms 2000 --duration 420 --faults 190 --seed 51` | `1473115` | 56,080 | 1,481,449 | None |
| `--hosts 100 --relays 6 --lease-ms 2000 --duration 480 --faults 180 --seed 52`, at a load average of 60 to 85 | After `1473115` | 59,349 | 1,721,717 | 3,936 of P6 |

The slowest recoveries in the first four runs took 11 to 22 s. A reported recovery includes the
check's own delays: on two cores, it is 6 to 9 s where changes resume within 2.2 s. 100,000 simulation seeds pass at `7ed6017`.

In the last run, healthy hosts lost their 2 s leases while the machine delayed the check's own timers by 0.1 to 0.7 s. No run with the
default lease has shown this.

Repeated takeovers, at commit `29229a5` with `--hosts 12 --relays 3`, show no violation: 4,800 with `--fault-kinds take-over:rack`, and 600 of
a migration's source.

| Arguments, with `--hosts 100 --duration 200 --faults 20` | Probes of healthy hosts | Drops |
|---|---|---|
| `--fault-kinds kill:leader --seed 2941746958` | 366,359 | 0 |
| `--fault-kinds kill:relay --seed 3484096886` | 335,870 | 0 |

On separate machines (commit `bce7543`; five stores, three relays, 40 hosts on four machines, 241 s with `--cluster`), the faults were 14
partitions and 12 power losses that dropped unsynced writes, seven of them of every store at once. 17,424 acknowledged writes and 696,940
probes showed no violation. P6 is not judged in that mode.

After a leader kill, acknowledgements paused for 0.50 to 0.84 s.
