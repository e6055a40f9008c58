# The kernel's flow cache

## Problem

On a TAP, every frame crossed the agent: two copies, two system calls and a wake-up. One queue gave 0.4x a bare bridge's packets on two cores, four queues 0.1x,
eight TCP streams 0.2x, and a request took twice as long. The agent's own code had about 1% of the samples ([real-ports.md](real-ports.md)), so only keeping frames in the kernel could help.

A prototype had shown that a tcx program which repeats the agent's verdicts reaches 0.8x the bridge. It had no migration, no takeover, no growth in TCP state, and it lost UDP fragmentation offload.

## How a miss reaches the agent

A packet socket sees a frame before tcx does, so the program cannot simply let misses through.

| Option | Result |
|---|---|
| A veth pair for each port's misses, and a second program that returns the agent's output (the prototype) | Two more interfaces for each port. The socket is no longer on the TAP, which loses UDP fragmentation offload. Not kept |
| The socket's own eBPF filter decides, and leaves its result for tcx in a per-CPU word | No second pass. But tcx must decide alone once the agent is dead, and a stale word could pass a later frame at the same address. Not built |
| **The program marks a miss and redirects it to the ingress of the same interface. The socket's classic filter accepts only that mark** | Chosen. No new interface, and the agent's receive and transmit paths are unchanged. A miss crosses the backlog once more |

Turning the cache on or off under traffic is one `setsockopt` for each socket, between two filters that each accept a frame exactly once. That is how a takeover from 0.3 gains a cache.

## Safety

**A slot is a function of the entry, not a memory of a frame.** `compute_permissions` takes an entry that is current, allowed and has one origin, and runs the address check for each direction on the slot's MAC.
So the SYN's slot already permits the answer, and the same function restores slots after a large change, a takeover and a crash. A SYN always misses, and frees its slot before it is judged, because it alone can reverse an origin or meet a pin.

**Revocation** is the protocol of [datapath-snapshot.md](datapath-snapshot.md), with CPUs as readers. A publication drains the workers, so that none can fill a slot under old rules. The publishing thread then adopts the gate for each
changed VM that has slots, stores the deadline, and waits for every odd CPU sequence. The existing marker clears the slots of the entries that it marks. After any other change, the publishing thread judges the slots
in turns of 256, and they keep their permissions until then.

The first version incremented the generation instead, and left the review to the worker, which cost the acknowledgement nothing. That broke P6: the worker got the kernel's whole rate, and its socket overflowed.
`scripts/check_flow_cache_loss.py` floods 20,000 flows at 0.7M frames/s. These are three alternating runs of ten changes that revoke nothing, with the development profile on a busy shared machine:

| Change | Frames lost for each, before | After | Median call, ms, before | After |
|---|---|---|---|---|
| One rule | 0 | 0 | 54 to 58 | 54 to 57 |
| A replacement | 11,000 to 13,500 | 0 | 56 to 59 | 74 to 82 |
| A fleet policy | 8,000 to 9,500 | 0 | 40 to 57 | 74 to 76 |
| A second address | 3,100 to 4,400 | 0 | 56 to 59 | 61 to 64 |

Each call includes a TLS handshake on a flooded CPU. That review blocked the thread that renews the lease, so after 50 ms a publication still incremented the remaining generations.

**Deferred reviews.** A publication now judges slots for 10 ms, and a task continues in slices of that length. Only the report waits: the publication's revisions lag, as they do for an index build.
The state machine used to queue its report behind the gates, before their outcome was known, so it now reports only after `confirm_publication`. The slots are suspended only when a floor or one lease has passed.

| Option, none measured | Verdict |
|---|---|
| Block for longer | Every other change of the host waits, and so do its renewals |
| Hold back the queued reports and lease requests | The lease is not renewed either |
| Let every later change lag until the last review ends | One tenant's flows would delay the others' changes. Only a publication that touches an unreviewed VM extends the range |
| Wait for the workers | They review too, but an idle one only once a second |

A stale slot refreshes its entry under the earlier version. So a deferral clears the table's own record of when each version ended, and its gaps use the acknowledged times until the review is complete.

**The lease.** eBPF has no raw clock, so the deadline is `CLOCK_BOOTTIME` plus three quarters of the remaining time, which covers the kernel's 22.5% of slewing. A live agent forwards the misses of the last quarter itself.

**A dead agent's cache** still forwards, so its death no longer proves that its session has ended. The record of the caches is in the lock file, beside the secrets that make that proof: whoever can skip the wait has the record.
Scanning the interfaces instead would cost every agent system calls, and cannot identify a program without `CAP_SYS_ADMIN`.

That capability was a surprise: opening a map by its id needs it. The package does not get it. Its unit keeps the descriptors in systemd's store, and without either the agent detaches the program by its position, which needs no descriptor.

Release 0.3 ignores unknown files and formats, and exits only if it cannot read `ports.json` for another reason than its absence. That name is therefore a link into a regular file while a cache may forward. One `rename` switches either way.

**The enforcement history** assumed that nothing passes between two batches. With a cache, each adoption first extends the last batch to the present.

## TCP state from the SYN

State affects only the verdict on a SYN, and expiry. So the kernel forwards every segment with ACK. In an established connection it advances the two sequence numbers in the slot, with the agent's own function.
Any other segment goes to a ring, as do the connection's later ones, and the agent replays them through `record_packet` before it judges, evicts or exports. Running the whole state machine in the kernel would have needed a lock in each slot.

The kernel wakes nobody for a record. A port polls 5 ms after a miss, and doubles that up to 1 s.

A test runs the program's logic in user space beside a port without a cache, and compares every verdict and entry. It and the handover tests found three differences:

- A hit in the same millisecond as the agent's last packet left the slot clean, so a closing gate lost a UDP flow's `REPEATED` flag.
- An import resets the time of a UDP flow's first reply. Hits from before a crash then no longer made the flow a stream. The slot now keeps that time.
- A successor replayed the ring before it had judged the entries, and freed the slots of exactly the busiest connections.

## The order of hits and misses

A hit could overtake a queued miss of its flow, and two cases failed. In `reconnect_from_same_port_stays_reset`, the VM's RST for the previous connection waited in the socket while the new handshake completed
in the kernel. The agent then applied the RST to the established entry, which expired. In `fragmentation_offload_keeps_order`, cached datagrams passed the offloaded ones; none was lost.

A miss now leaves a marker for its flow and direction, with the number of the worker's last receive call. The flow misses until a later call finds the queue empty. The marker is written again on the miss's
second pass, when the socket has it, so a worker that polls between the passes does not end the wait.

| Option | Result |
|---|---|
| Clear the slot's permissions on a miss | The worker would restore them with later misses still queued, and a new flow has no slot. Not built |
| Count each slot's queued misses | A frame that the backlog or the socket drops would never be subtracted. Not built |
| **4,096 tagged markers for each direction** | Chosen. A collision loses a marker, and never delays another flow |

A SYN leaves no marker, because the handshake's ACK often arrives before the worker reads again, and would miss too. A flow that is faster than the worker never empties the queue, so every 1,024 frames without
an empty queue invalidate all markers. On such a port a RST can still be overtaken. The measurements below precede the markers.

With four copies of the first case on two CPUs of a busy shared machine, 12 of 16 runs failed before, and none of 16 after. Linux 6.12 verifies the program in 20,350 steps.

## The migration's pause

Reading 32,768 slots takes milliseconds. The kernel sets a dirty bit only for a packet after the time that the entry's expiry covers, or for new sequence numbers. An exported entry has 1 s of slack, so the
dirty slots are the entries that the agent would have exported anyway.

## Toolchain

Stable Rust emits LLVM IR for x86-64, and Debian's `llc-22` compiles it for eBPF. Atomic loads and stores have no eBPF instruction before Linux 6.15, so the script makes them volatile, and the agent loads the program only on x86-64.

The program has one map with one value, which it addresses directly. The committed file is then plain instructions, and the loader patches one descriptor. `aya` was not used: it has no public access to the members of BTF structures,
cannot detach by position, and the rest is seven system calls.

The first object had a closure that rustc had not inlined, with a bounds check. The port fell back to user space, as designed, and the port checks passed without noticing. The build script now refuses any relocation but the map's, and `check_flow_cache.py` requires hits.

The verifier of Linux 7.3 accepted a length whose range the compiler had checked in a copy of its register. That of 6.12 refused it, which would have left most real hosts without a cache. The program
now loads in QEMU guests with Debian's 6.1 and 6.12, in 31,000 and 19,000 steps of the 1,000,000 allowed. Repeat that after changing it: `the_verifier_accepts_the_program_and_its_map_opens_again` needs only root.

Slots do not grow. Replacing a map needs a second program or a map of maps, with an RCU wait for each step; 4.2 MiB is half of what a port's socket queues may take. Two buckets of four slots for each key hold over 99% of 32,768 flows.

Flow logs can count the kernel's frames in an array beside the slots, which `collect_slot` would read: every hit is already attributed to one entry there, and the layout is private to one build of the program.

## Measurements

`scripts/benchmark_flow_cache.py --duration 1`, with `acl2`, on a busy shared machine and without link-time optimization. It had four CPUs instead of its six, so the two workers shared theirs with the load.
Medians of three alternating runs; the ranges were up to 20% wide.

| | Bridge | nftables | Cache off | Cache | Goal | Result |
|---|---|---|---|---|---|---|
| One queue, 1,000 packets/s | 617 | 390 | 290, on two cores | 505 | 0.85x; 1.3x | 0.82x; 1.29x. Missed; other runs gave 0.65x to 0.79x |
| The same, 32,768 flows | 729 | 427 | 284 | 494 | | 0.68x; 1.16x |
| Four queues | 2,187 | 1,292 | 112 | 1,827 | 3.6x one | 3.6x |
| 20 VMs, 20,000 rules, 98 changes/s | 2,781 | 1,542 (two rules) | 260 | 1,498 | 2,000 | Not reached on four CPUs, and not run on more |
| 1, 8 and 20 streams, Gbit/s | 27, 55, 58 | 23, 50, 54 | 8.6, 12, 22 | 24, 51, 55 | 0.9x | 0.89x, 0.93x, 0.94x |
| A request's median, µs | 19.7 | 19.7 | 41.1 | 20.7 | 1.1x | 1.05x |
| 1,000 connections/s | 52 | 41 | 16 | 29 | 1x | 0.72x. Missed; one run on six CPUs gave 0.98x |
| The same, 20,000 rules | | 36 in sets, 2.8 in a list | | 33 | 4x | 0.92x the sets, 12x the list |
| A one-rule change, ms | | | 1.47 | 1.59 | 1.1x | 1.09x |
| A migration's pause, ms | | | 1.43 | 1.73 | 1.1x | 1.21x. Missed |
| The gap in a crash, ms | | | | 65 to 71 | 20 | Missed with 21 or 40 ports and 32,768 flows. One port with two flows has 8 to 15 |

A flood that always misses, under `allow-stateless`, ran at 250,000 to 381,000 packets/s with the cache and 321,000 to 380,000 without.

### The misses

**Packets per core.** The roofline is the same path with `tc mirred` in place of the program: 0.72x to 0.85x the bridge, because the uplink's veth adds a transmission and a softirq. The program has 4% of the samples, and its clock 2%.

- Redirecting to the ingress of the veth's peer gained 11%, measured with `mirred`. It bypasses the uplink's qdisc and egress filters, which an operator may rely on, so it was not built.
- The prototype's program on a TAP inside the bridge reached 0.91x. That topology passes everything once the program is detached.

**Connections.** Each SYN wakes a worker, and the wake-up had 37% of the worker's samples; the cache's own code had under 5%. Caching from the SYN doubled the rate. The roofline is the bridge, which is only 1.5x nftables' sets,
so no filter reaches 4x of those. A worker that polls instead of sleeping was not tried.

**The pause.** The 0.3 ms are about 3,000 dirty slots. Prefetching them changed nothing measurable (1.28x before, in one run). Collecting them every 5 ms while a target is staged was not tried.

**The crash.** The gap runs from the zeroed deadline to the open gate: a session, the rules and their index, and linking the slots to the imported entries. Zeroing after the import of the tables, a bitmap of the used slots,
and holding the old sockets as systemd does took it from 186 ms to between 64 and 103. Judging only the first 512 slots before the deadline is raised then gave the figures above, within the noise.
