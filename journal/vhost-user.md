# vhost-user ports

Hosts must filter 2M packets/s. A port on veth carried 0.19M per core, with over 90% of the time in the kernel.

## Options

Prototypes on one core of a shared virtual machine, with 64-byte frames and no physical NIC:

| Path | M packets/s |
|---|---|
| PACKET_MMAP, no filter | 0.19 |
| AF_XDP in copy mode, no filter. veth and TAP have no zero-copy mode | 0.30 |
| A flow cache in tcx | 0.55 |
| The same in XDP, which broke offloads on veth | 0.82 |
| vhost-user to the guest, veth uplink | 0.44 |
| **vhost-user on both sides, with the filter** | 3.2 |

Only the last reached the goal. Every frame also still passes the one pipeline, so revocation and leases need no second implementation.

## Design

- **The `vhost` crate decodes requests, on the packet worker, between batches.** So no request can stop a ring in the middle of a batch.
  The crate refuses QEMU's early `SET_VRING_ENABLE`, and its handler cannot be given the state of a predecessor. Instead of a fork, each
  new handler first negotiates over a socket pair, and then gets the real socket.
- **Buffers are used in order, within the batch that takes them.** The used index in the guest's memory is then the whole position of a
  ring. A takeover or a reconnection after a crash needs no record of requests in flight.
- **The agent connects, and the front end listens.** A takeover has no listening socket to pass on, and a crash leaves no stale path.
- **A SIGBUS handler** replaces a truncated mapping and disconnects its front end. Otherwise one QEMU could end the agent of every VM.
- **A TCP stream does not test the dirty-page log**: it also survives without one. `scripts/check_dirty_logging.py` compares the memory of
  both paused copies. With the log, 0 pages differed in four runs; without it, 33 to 37.

## Time per frame

Under overload, the filter had about 20% of the worker's samples. Most of the rest were in the copies and the ring accesses, which wait for
cache lines of the sender's and the receiver's cores. testpmd does only that part, in 130 to 190 ns per frame.

The machine was too noisy to compare runs, so one process switched between variants every 100,000 frames. Median ns per frame, of 11 to 29
samples each:

| Change alone | Before | After | Kept |
|---|---|---|---|
| Prefetch the used ring for writing | 268 | 273 | No |
| Skip the sender's header if it has no offloads | 268 | 266 | No |
| Write the receiver's header only if it differs | 268 | 261 | No |
| Prefetch buffers 12 frames ahead, not the whole batch at once | 268 | 261 | No |
| Prefetch descriptors | 268 | 265 | No |
| All five | 268 | 259 | No |
| Read a one-descriptor frame through the slice that its prefetch resolved | 223 | 221 | Yes; it shares its code with the next |
| Write a frame that fits one descriptor in the same way | 223 | 202 | Yes |
| Both | 223 | 197 | Yes |

The profile pointed to stores that wait for the used ring's cache lines, which was a wrong guess. The general loop over chains, regions
and merged buffers cost more than any of those misses.

## Measuring loss

testpmd cannot pace frames. Slowing it with memory reads (`--forward-mode=noisy`) offered 3.5M to 4.7M packets/s after a calibration for
2M. Replaying a capture through it gave 6.4M to 6.5M for both back ends, so it was probably the limit itself. A small DPDK generator now
paces by the TSC, and offers 8M to 20M without a limit. It writes each frame before sending it, so that the worker cannot find it in its cache.

## Results on an idle machine

`scripts/benchmark_vhost_user.py --rules FILE --cores 10 12 14 --duration 4 --repeats 1` at df1f2f1, in a 32-vCPU AMD EPYC virtual machine.
20,000 rules had 360 to 429 changes/s, and about one whole replacement per second. Each figure is the median and range of three runs, each
with uplink rings of 1,024 and 4,096 descriptors.

| | `acl2_100k` | `fw1_100k` |
|---|---|---|
| Epochwall, M packets/s | 5.0 (4.3 to 5.4) | 6.9 (5.0 to 8.6) |
| testpmd, unfiltered | 7.1 (5.5 to 8.2) | 8.2 (6.4 to 9.1) |
| nftables, the rules as interval sets | 0.072 (0.070 to 0.072) | 0.010 (0.009 to 0.010) |
| nftables, connection tracking alone | 0.36 (0.36 to 0.39) | 0.38 (0.38 to 0.40) |
| Epochwall, each loss at 2.02M, in % | 0, 0, 0, 0.001, 0.004, 0.109 | 0, 0, 0, 0, 0.125, 0.138 |
| testpmd, the same | 0, 0, 0, 0, 0.003, 0.153 | 0, 0, 0, 0, 0.025, 0.142 |

Over all 48 s, Epochwall lost 0.031% and testpmd 0.027%. Three of Epochwall's twelve 4 s samples exceeded the goal of 0.1%, and two of
testpmd's. Those losses were not traced. A takeover at 2M packets/s lost 13,000 to 24,000 frames, also untraced. An idle agent with both
front ends connected used at most 0.06% of a core.

## Where frames are lost

The benchmark now says which ring was full, and how long each pinned thread waited for its CPU. On an idle Zen 3 machine, 2 of testpmd's 24
samples lost 0.12%. In both, all of the loss was at the guest's ring, and the **sink** had waited 5.8 ms for its CPU; in the other 22 it waited under
0.11 ms. The five earlier losses of 0.11% to 0.15% have the same size, so they probably had that cause too. Epochwall lost nothing in 12 samples at c89fab3,
and 0 to 0.068% in 12 at 971a92a. Those losses were at the uplink's ring while the worker had its CPU, and were not traced further.

The first guess was that a rule change holds a lock which the worker needs. A `sched_switch` trace of 6 s of changes had no such wait of 0.7 ms or more.
Every longer stall was another task on the worker's CPU, or a sleep for frames.

A takeover had three costs in `perf record -C` of the worker's CPU, on a busy machine:

| Cause | Time | Change |
|---|---|---|
| The predecessor's pinned worker was its last thread, and freed the address space on the CPU of the successor's worker | 9 ms | It unpins its threads before it exits |
| The successor's page faults on the front ends' memory: 1,617, most in the first 8 ms | 4.6 to 6 ms | Reading a receive buffer first maps 16 pages per fault: 597 faults, and 3.6 ms in the same period |
| Passing the last connections and the descriptors | 0.6 to 17 ms, mostly 1 to 3 | None. Mapping the memory before the pause would need another round in the protocol |

Both changes together, alternately on the idle machine:

| | c89fab3 | 971a92a |
|---|---|---|
| Frames lost in a takeover | 4,768, 10,210, 11,780, 12,130, 13,180, 26,050 | 576, 1,376, 1,472, 1,600, 3,520, 12,510 |
| Overloaded rate, M packets/s | 5.7 (4.8 to 8.0) | 4.6 (4.2 to 7.2) |

The extra read was expected to be free, because its cache line is prefetched. It is the only change on the path of a frame between those commits, and a load waits for
the receiver's core where a store does not. So only a successor's first two rings of buffers are read now. That build was not measured on the idle machine.

## A `port attach` that timed out

One attachment in an emulated guest exited with 7. The local client allowed every request 5 s. An attachment runs `ip` twice and `tc` five times, may load
kernel modules, and waits for every earlier port request. In an idle emulated guest it took 1.9 s. With 1.5 s added to each `tc`, the old client exits
with the same error. Port requests now have 65 s, as a restart has. The original run left no log, so this is the probable cause and not a proven one.
