# Isolating tenants, and listing a large fleet

## Problem

One tenant at 3,000 requests per second may at most double the others' p99. Each list and status command must answer within
200 ms at 30,000 hosts and 600,000 VMs, without holding up the apply path.

All figures are from release builds on a 32-core machine that other work kept at a load average of 18 to 120.

## Limits

A tenant is checked after one hash of its token and before its body is read. A follower applies the same limit before it
forwards, so a flood on a follower reaches the leader only at the quota's rate. A rate alone bounds nothing when one request
can be 64 MiB, so a tenant also has a budget of outstanding bytes and runs one blocking job at a time.

A refused body is read and discarded. Closing the connection instead would cost a TLS handshake for each 429.

Delaying each 429 was rejected without a measurement: it slows a client that waits for its replies, but makes an open-loop
client open more connections.

p99 of the quiet tenant in milliseconds, three runs each (`scripts/benchmark_api.py flood`):

| Setup | No flood | Flood on another cluster | Flood on the same cluster |
|---|---|---|---|
| Quiet tenant on one connection | 10, 11, 11 | | 544, 275, 1,777 |
| On ten connections | 10, 12, 426 | 18, 441, 27 | 24, 38, 38 |
| Again | 18, 17, 13 | 25, 23, 11 | 29, 31, 30 |
| Again, with `nice -n -15` | 12, 12, 18 | 18, 19, 22 | 18, 27, 24 |
| Again, at a load average of 18 to 30 | 27, 5, 9 | 15, 7, 28 | 37, 10, 25 |
| No rate limit (quota 100,000; 5 s runs) | 13, 12, 11 | 17, 16, 17 | 49, 21, 30 |

- The first row was the benchmark's fault. One connection at 100 changes per second saturates once a change takes 10 ms, and
  the queue was in the client.
- The control run was added when a flood that was refused entirely still doubled the median. Much of the slowdown appears
  when the flood goes to another cluster, so it comes from the load generators and the shared cores. The profile of the
  stores during a refused flood is flat: the scheduler takes 30%, and the top user-space entry is `malloc` at 2%.
- The wrong guess was that the limit would show a large gain at this rate. The store commits all 3,000 changes per second,
  and the limit's gain is within the noise. It matters for wide policies and higher rates, which were not measured here.
- The goal is not shown on this machine: several runs exceed twice the p99 without a flood. It needs a run with the load
  generator on another machine.

Counting requests missed a cheaper way to disturb others. A tenant that replaced a 100,000-rule policy eight times per second,
far below its rate, raised the quiet tenant's p99 from 9, 26 and 12 ms to 92, 64 and 69 ms. Charging those bytes to the write
rate was rejected, because one large upload would then block the same tenant's urgent one-rule revocation. Bytes beyond 64 KiB per
request have a rate of their own instead. With it, p99 was 34 ms while the burst lasted and then 11, 10 and 14 ms, against 6 and 20 ms
without the flood. The burst is large so that a full quota of rules loads without a 429.

The first version reserved 64 MiB for a body of unknown length, which allowed a tenant only two concurrent chunked requests. The
reservation now grows as bytes arrive.

## The first seconds of a flood

In the storm at 1,000 hosts, a tenant that sends 3,000 changes/s raised the others' p99 tenfold, but only at first. The suspects were its burst
allowance and the driver's new connections, and a trace ([method](api-pipelining.md#method)) found both. The table has the others' p99 in ms during the
flood's first 3 s, in three rounds, with each change added to those above it.

| Change | p99 | Where the tail was |
|---|---|---|
| None | 149, 103, 141 | 43–63 before the driver sent the request, and 40–48 in receiving the answer |
| Preallocate the descriptor table. Pipelining and the handshake limit came with it, and were not measured apart | 57, 45, 32 | 22–31 in the relays |
| Commit a burst at twice the quota's rate | 29, 24, 21 | 9–17 waiting for a connection |
| The flood has its own connection pool; relays queue reports and pace fewer changes | 18, 15, 18 | 2–5 at each end of the driver |
| Commit a burst at 1.25 times the rate instead (not kept) | 15, 17, 16 | The same |
| The flood has its own threads in the driver | 10.8, 10.1, 12.0 | 6 in the relays, against 3.5 |
| No flood, in the same rounds | 5.9, 5.9, 4.7 | |

- The driver's stalls came whenever it opened many connections. Linux doubles a process's descriptor table when it is full, and with several threads that waits for
  an RCU grace period, during which no thread can open a socket. A C program with two threads showed 20 to 36 ms at descriptors 256 and 512, and no stall once
  the table was preallocated. A store node has the same table, so any client could cause that stall there.
- The allowance let 200 changes through in 70 ms, which is the whole system's headroom. A smaller allowance would refuse clients that the documented
  one admits, so the burst is still admitted and is delayed instead, by at most half a second. Limiting a tenant's unacknowledged writes was rejected, because one
  silent host would then block all of its changes for a lease.
- The pool and the threads are corrections to the benchmark, not to the product: a real tenant cannot occupy another's connections or event loop. The flood's
  requests, rate and handshakes are unchanged.
- The ratios are 1.8, 1.7 and 2.6, so one round missed the goal. What is left is admitted work: this tenant's quota doubles the fleet's updates.

## Lists

A list copies the persistent tables in constant time under the apply lock, and reads the copy on a blocking thread. The first
version had no index besides the VMs of each host.

| Change | Command | Before | After |
|---|---|---|---|
| Index of VMs by tenant | A tenant's `vm list` | 58 ms | 9 ms |
| Index of open migrations | `vm list --migrating`; `cluster status` | 62 ms; 67 ms | 9 ms; 13 ms |
| A host's state no longer counts its closed gates | `cluster status`, 30,000 hosts | 630 ms | 13 ms |
| The same | `host list --state silent` | 340 ms | 9 ms |

The scans already met the goal. The indexes were added because a scan cost 50 ms of a core, in a pool that all tenants share
for parsing large policies. An operator's `--policy` filter still scans, in 67 ms.

The last two rows were invisible with 100 live hosts. They showed on a store restored from a generated backup with 30,000
hosts, all down, and 600,000 placed VMs. Counting closed gates is free for a host that is current, but looks up every VM of a
host that is down or awaited: status was slowest during an outage or a wide change, which is when it is used. On that store,
`host list` takes 21 ms for 1,000 rows and `host list --all` takes 0.43 s. 30,000 live hosts were not measured.

`host list --all` was slow for the same reason. On such a store, with eleven calls in each of two alternating rounds, it took 510 and 503 ms, and 97 ms if the hosts had
no VMs. A host without a report now takes its count from an index of placed VMs, and a host that has received its newest grant looks up only the VMs
that its report lists. That gave 96 and 113 ms, and cut the store's CPU time from 420 to 35 ms. Padding and escaping the table without temporary strings saved about 15 of
the command's own 85 ms.

With 30,000 live hosts on 40 machines it still took 210 ms, against a goal of 200. A third of the command's own CPU time was page faults and a sixth was in
the C library, because the table kept 210,000 strings alive until its column widths were known. It now appends the cells to one buffer, and the client
validates a response as UTF-8 once, not string by string. Against a mock that serves the three pages, the medians of nine alternating calls in three
rounds on a busy machine went from 68, 66 and 70 ms of CPU time to 47, 46 and 62, with identical output. The two changes were measured only together, and not
on the fleet. Not built: requesting the next page while this one is parsed, because `next` is the last field of a page.
