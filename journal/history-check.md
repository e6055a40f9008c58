# The history check

## Problem

The simulation runs the real state machines, but not Raft's storage, the runtimes, TLS or the datapath, and it looks at the
nodes from inside. It cannot show that a user of the real processes gets what the documents promise. `epochwall check` was
written from the promises and the public documents, without reading the nodes' source.

## Design

**Record first, judge later.** The load only records. A saved history can be judged again after the judge changes, which
revealed one of the episodes below, and the judge can be tested on histories of ten records.

**How to order writes.** Three options were considered; only the last was built.

| Option | Why not, or why |
|---|---|
| Search for a linearization, as Knossos and Porcupine do | Exponential in the number of concurrent writes, and a VM's rules depend on several objects, so the history does not split by key |
| One writer per object | Needs no search, but never tests two writers, and says nothing across objects |
| Take the returned revisions as a proposed order, and verify it | Sorting is enough. A wrong order cannot hide: each write must outrank every revision known before it was sent, and each read and verdict must match the replay |

Judging 7.0 million probes and 316,000 writes (2.0 GB) takes 35 s.

**A reported version is a claim.** The version must be current during the probe, and the verdict must be the one that the
checker's own matcher gives for that version. A host that reports a new version over old rules is caught only by a packet
on which the two differ, so every write moves a marker rule to the next port. In the first long run, 1.05 of 3.72 million
verdicts differed from those of the previous version.

**Large policies without a large history.** A policy's 3,000 padding rules are recorded as a count and a port. The matcher
derives the one padding rule that can match from the packet's address.

**No unknown outcomes.** A write is repeated under its idempotency key until it is committed or refused. That removes the
branching that unknown outcomes cause, and tests idempotency at every failover.

**P6 needs a definition of healthy.** "No fault on this host now" is wrong: a host that was cut off earlier may have no
session, and cannot get one while the store is down. The judge instead requires that a gate that was *seen open* stays open,
unless a call moved the VM or a fault touched that host. Faults count for two more leases, since the leader renews a lagging
session for one lease and that renewal lasts another. Only the loss of both majorities excuses every host.

## The checks can fail

Unit tests doctor a correct history, most on both sides of the boundary. Two real clusters were also broken from outside,
each with 8 hosts, a 2 s lease and 14 s of load:

| Breakage | Violations |
|---|---|
| Every store's disk rolled back by 3 s, and its high-water mark removed | 92 P1, 201 P2, 473 P3, 144 P5, 248 durability, 1,258 linearizability, 12 recovery |
| `--witnesses 0`, every store paused for 4 s, `--expect-no-drops` | 1,129 P6 |

## Disk, operator and clock faults

The first version injected only what a signal, a proxy or a stopped node's files allow. The fault model also names stalled
and full disks and wall-clock steps, and the manual promises more about voter changes, takeovers and second agents. All had
to work without root and without a test hook in the nodes.

| Fault | Option | Why not, or why |
|---|---|---|
| Stalled disk | FUSE, device-mapper or a cgroup's I/O limit | Needs root or a mount |
| | A seccomp filter that reports each `fdatasync` to the check | Must be installed at the start, and slows every commit of the run |
| | Stop the log thread wherever it is | It may hold a lock that a thread inside `fdatasync` does not, which would give false reports |
| | **Trace the log thread until it enters `fdatasync`** | Costs nothing outside the fault. It depends on the thread's name, so the short check names this fault and fails on a rename |
| Full disk | A small file system | Needs a mount |
| | **`RLIMIT_FSIZE` just past the last written byte, or 0** | Tears a record. The error is `EFBIG`, not `ENOSPC`. The nodes inherit a blocked `SIGXFSZ`; otherwise this would be one more kill |
| Clock step | A time namespace | Shifts only the monotonic clocks |
| | **libfaketime, with an offset file per node** | Optional, since it is another package. It reaches only calls through libc. The nodes' log timestamps show that it works |

Clock steps are not faults of their own, but run beside all others: a lease that was counted on the wall clock would be
wrong only if the step came during a partition.

Listing the promises again showed five that no rule judged:

| Promise | What would have passed | Rule |
|---|---|---|
| Changes continue during a minority's fault | A cluster that never fails over: witnesses keep the gates open, and every fault ends within 2.4 leases | The longer faults last until the waiting changes are acknowledged. A limit on the pause was rejected, because it would be a timed test. No new fault starts meanwhile, since each election restarts a silent host's expiry |
| A commit needs a majority's disks | A store that never synchronizes, since a kill keeps the page cache | Nothing commits while a majority is stalled |
| A host that is cut off stops within a lease | A longer lease, if the leader also waited longer | No open gate one lease into a partition |
| One agent per host | Two agents that both have current rules | Their open gates do not alternate within a lease |
| A graceful restart keeps connections | Any loss, since `stop` excused it | `stop` excuses only the drops |

Three of the rules were also made to fail on real clusters, each with 8 hosts, a 2 s lease and three faults:

| Breakage | Violations |
|---|---|
| A preloaded `fdatasync` and `fsync` that do nothing, with `stalled-disk:store-majority` | 565 durability |
| `--election-timeout-ms=10000` and `--recovery-timeout 5`, with `pause:leader` | 2 progress |
| A history of `partition:host` whose recorded lease was changed to 1.5 s | 17 lease |

The wait for progress makes the short check about 2 s longer. Adding four of the new faults to its one cluster took it from 17
to 24 s, so they run on a second cluster of three hosts at the same time.

## What it found

The first run with 500 hosts (30 minutes, 260 faults) broke none of P1 to P5, and had 2,694 drops on healthy hosts and 230
lost replies, in four episodes with three causes. Runs of four to six minutes with a 2 s lease and a fault every 2 s
show all three causes too.

1. **A leader that kept its quorum but heard no relay barred healthy sessions.** With the three stores partitioned together
   from everything else for about a lease, the witnesses kept every host forwarding. The leader saw the hosts as silent, with
   changes waiting, and barred them. When the partition healed, 456 of 500 hosts closed their gates and opened new sessions.
   Killing or pausing the stores never shows this. The leader now bars no session while its witnesses are out of contact.
   The run that had shown 5,021 drops, extended with one-way partitions, then showed none.
2. **Agents took longer than a lease to get past silent relays.** A killed relay refuses a connection at once, and a paused
   one costs a timeout. With all six relays paused, 4 of 500 hosts lost their sessions in 6.5 s, and 54 in 8 s. With twelve
   relays and 60 hosts, eight such faults caused 13,844 drops. After a timeout an agent now dials several relays in
   parallel, a store among them, and the same run has no drop.
3. **The same delay ran out the half lease that an open gate may wait for a policy.** Partitioning all relays for only 2 s
   closed one VM's gate. With the parallel search, 70 pauses and partitions of most or all relays under a 2 s lease closed none.

The stalled and full disks, voter changes, duplicate agents and clock steps broke no promise. Takeovers did, under
`--hosts 12 --relays 3 --duration 120 --faults 400 --seed 41 --fault-kinds take-over:rack`, which makes 4,800 of them:

4. **A successor started with a gate closed if that gate was waiting for a whole policy.** The old process had kept the old index;
   the new one dropped the VM's traffic for 20 to 50 ms, until it had fetched the policy: 11 P6 reports. A takeover now waits until no
   open gate lacks a policy, and the same run has none.
5. **A takeover of the target, and then of the source, lost the connections in an unconfirmed handoff**: 3 reports in 2 episodes. A
   takeover now also waits for unconfirmed handoffs, and the same run has none.
6. **A target lacked the source's last two connections** after a local release had opened its gate, once in 1,408 cutovers of a run
   with 600 takeovers. Neither host had a fault during the migration, and the same seed on a later commit was clean although nothing was
   fixed. The cause was the [undelivered handoff of the previous, aborted migration](cutover-gap.md).

One finding is open:

- **Overload costs 2 s leases.** Two runs on a machine with a load average of 60 or more had 729 and 3,936 P6 reports, whose examples were all but one
  `lease_expired`. The leader dropped relays from the directory after 250 ms of silence and restored them at once, and agents changed their primary
  several times a second. In the second run the check's timers were late by only 0.1 to 0.7 s, so the changes seem to prolong the delays. The
  check's proxies were starved too.

## Stateless relays, witnesses and rollbacks

Relays lost their state, witnesses became a role, and the store began to act without a call. The promises were listed again.

| New | Options | Chosen |
|---|---|---|
| A restore rolls the state back | A new load and a new history for each restore would miss a cut-off host that forwards for the old VMs | One history. Writes are held back while the backup is taken and while the stores stop, so the judge knows which survive |
| A majority loses its disks | Requiring the stop would tie the check to one mechanism | A store that serves again gets no excuse. One that stops is restored from its data directory |
| The store gives a migration's source a new epoch | Reading the store's log would share its code | An epoch that no call issued is accepted only during a migration, on its source, and after a fault of that source |
| Probation shortens a lease | Excusing the host would hide closed gates | Only `lease_expired` is excused, and a probation needs a fault of that host |
| Slewing | A step in libfaketime also moves a slewed monotonic clock | A run either steps or slews. Raw clocks are read without libc, so this finds only waits on `Instant` |

The new faults were run against 6bbaf7d, with this checker built into that commit's source, 6 hosts and a 2 s lease:

| Fault | Violations |
|---|---|
| `old-majority:all-stores` | 4 P1, 13 P5, 99 durability, and 1,914 others |
| `restore-shorter-lease:stores-and-host`, with the lease raised by an earlier restore | 263 P1, 406 P3, 143 P4, 172 P6 |
| 12 of `partition:host` with `--slew-clocks` | 96 P1, 18 P3, 8 P4; none without slewing |
| 5 of `partition:leader-to-relays` | 3 progress |
| 6 of `partition:source-to-target:prepare` | 12 connections; none until replies also probed connections from before the staging |

On the new protocol they broke none of P1 to P5, and found six causes of drops on healthy hosts:

1. **A leader that could send and not receive raised floors** (`partition-inbound:all-stores`, 931 drops). Its own relays counted as capacity, so it blamed
   the hosts, and each that needed a fetch closed a gate. A floor now needs an answer from the host's relays or from a majority of every set.
2. **The same leader dropped the dedicated witnesses after 10 s**, and hosts that learned of it had no set that they could reach. The regression test for the first
   cause found this. The set is now given up only when half of the hosts renew at the store nodes.
3. **Relays that could not send to the stores still delivered updates**, so no agent left them, and a fetch was repeated only every 6.4 s. An overdue fetch now makes
   the links suspect.
4. **A host below its floor tried the dedicated relays in turn**, 250 ms or more each. With four it closed a gate for 20 ms, and with twelve it lost its lease. It now
   tries a store's relay first. This is the second finding above, which the rewrite had brought back.
5. **A new session was barred for its predecessor's silence**, if something waited on it before its first renewal. Three of about 30 restores showed it, on one host each.
6. **A leader counted the time in which it was cut off as its hosts' lateness.** It raised floors as soon as it heard again, and a second outage closed the gates that needed
   a fetch: nine reports, at most one per 5 s, in 200 back-to-back partitions of all stores, and none after the fix. No mixed run showed it.

One finding is open. **A local release succeeds although the target lacks the source's version.** If the VM's rules change during pre-copy and the stores become
unreachable before the target has fetched them, no host forwards until they return. The new rule that a target opens within a lease of a release
reports it: 6 episodes in 500 back-to-back outages of all stores, with 24 hosts and a 2 s lease. Each affects one VM.

### Results

Commit `cc30737`, built without LTO, four runs at once on a shared 32-core machine with a load average of about 60. The first three draw from all 259 kinds, and met 208.

| Arguments | Acknowledged writes | Probes | Violations |
|---|---|---|---|
| `--hosts 60 --relays 6 --duration 240 --faults 50 --seed 51` | 33,906 | 1,028,972 | None |
| `--hosts 20 --lease-ms 2000 --duration 240 --faults 130 --seed 52`, with 1,251 clock steps | 19,202 | 817,613 | 142 of P6: one VM, released as the stores lost their disks, which fits the open finding |
| `--hosts 20 --stores 5 --witnesses 5 --lease-ms 2000 --duration 240 --faults 130 --seed 53 --slew-clocks` | 22,434 | 767,965 | None |
| `--hosts 12 --lease-ms 2000 --duration 100 --faults 21 --seed 54`, only restores and lost majorities | 2,963 | 418,904 | None |

At `f432952`, before the sixth fix, eight mixed runs with 20 to 100 hosts and 585 faults had no violation.

## Sets, groups and fleet policies

A membership change is a rule change, so the judge derives each VM's versions from all its dependencies, and its rules for P1 to P6 and
connections apply unchanged. It computes groups from the recorded VM writes; asking the store for the members would trust the code under test.
An address per VM would never test reuse or two members with one address, so the VMs draw from 16. Not covered: a second tenant, and several NICs.

Commit `4caf3eb` with this checker, built without LTO, on a 32-core machine with a load average of 50 to 85:

| Arguments | Violations |
|---|---|
| `--hosts 40 --duration 200 --faults 35`, seeds 103, 104 and 105 | None |
| `--hosts 8 --lease-ms 2000 --duration 60 --faults 14 --fault-kinds restore:all-stores,old-majority:all-stores --seed 106` | 3 of durability, all false |

Those three writes asked for the list of fleet policies that a restore had just brought back. They changed nothing and returned the restore's
revision. The judge now accepts that if the lists are equal, as it does for VMs.

## Faults that another tool injects

Only separate machines can lose unsynchronized writes, and there another tool injects the faults. Listing the promises again showed what `--cluster` could not
judge without knowing them: P6, leases, connections, progress and the recovery from each fault. It also set no fleet policy.

| Option | Why not, or why |
|---|---|
| Give the judge the tool's schedule | A slow step delays the later ones. A fault that starts late is a false lease violation, and one that ends late excuses too little |
| Infer faults from the probes | A gate that closes without a reason would excuse itself |
| Add the tool's own log after the run | The load would not know which hosts to probe: with 10,000 VMs each gets a probe every 8 s, and a lease lasts 5 s |
| **The tool appends a line before and after each start and end** | Excuses use the outer times, and obligations the inner ones. A late step only weakens the check |

Local releases stay out, because they need the agent's Unix socket. Both injectors now derive a partition's effect from its two sides, in one function.

The rehearsals used a network namespace for each of 16 machines, nftables for partitions and SIGKILL for power loss, on a machine with a load average of 100 to 500.
To load the check as 5,100 hosts would, its manifest listed each of 300 hosts 17 times. That also multiplies the VMs on each host, and the probes of a faulty one.

| Load | Result |
|---|---|
| 300 hosts, 14 faults, 424 s | 65,430 acknowledged writes, 2,142,227 probes, no violation |
| 10,200 VMs, all created at once | Commits took up to 100 s, so the run hardly migrated a VM. 29 P6 reports; both examples were unanswered probes while the check ran 2.2 s late. It now creates 128 at a time |
| The same with bounded creation | 14,912 recovery violations: the stores recovered, and the client did not |
| The same after the first fix below | Still no commit after the first fault |

### A client with a backlog never recovered

Calls waited for the pool in order of arrival. Once that wait exceeded their timeout, each was sent with no time left and abandoned, which closed its connection.
Queued calls also probed the node and were hedged. In a direct test, 20,000 callers with a 3 s timeout each repeated one write, and the stores were paused for 5 s.
Each row is one run, at a load average of about 200:

| Client | Calls per second, 10 to 15 s after the pause |
|---|---|
| Before | 0 to 13 |
| An unsent call gives up at its timeout | 0. The head of the queue is then always at its deadline |
| And it requeues after half of its remaining time | 36 to 173 |
| **And it waits before its attempt, following the preferred node** | 890 to 4,109 |

The first fix was committed on reasoning alone, and failed. A test whose callers stop after one success drains with every variant, so it hides the defect.

### Results of the last runs

`--hosts 40 --duration 200 --faults 35`, five at once without LTO, at a load average of 55 to 160:

| Commit | Seeds | Violations |
|---|---|---|
| `ed48431` | 211 | None |
| `519d486` | 221 to 225 | None |
| `6d9c0d0` | 231, 233, 234 | None |
| `6d9c0d0` | 232, 235 | 32 and 2, all false |
| `4ab9109` | 241 to 245 | None |

In each of those two runs the load drew the same specification for a VM twice in a row, because it compares the lists before it adds an operator policy. The store rightly
returned the first write's revision, and the judge took that for a reused one. The load is unchanged. The judge now accepts only a write that equals the VM's previous one and
returns its revision, with no restore between them, and holds its acknowledgement against P1. The same two histories then have no violation.

## 5,040 hosts

The first run on separate machines (`646c08f`, 26 machines, 10,080 VMs, seed 301, 14 faults) had printed no verdict five minutes after its last fault, and its logs are lost.
Rehearsals at that size found two causes, either of which fits: a quadratic judge, and a fleet that did not recover from a total power loss.

Each machine of a rehearsal is a network namespace with its own ext4 image, which a power loss shuts down without a flush. The machines stand for 53 to 58 cores and
got 5 to 11, at load averages up to 2,400. Every figure is from one run.

### The judge

| Cost | Fix |
|---|---|
| Each VM write scanned every VM for each of its groups: 68% of the profile | An index of each group's members |
| A change of a fleet policy stored a new state for every VM, all in one model | Shards of about 512 VMs. Each replays every write, derives versions only for its own VMs, and is dropped once judged |

Resolving rules only for probed versions would save more, but would rewrite the derivation that P1 rests on. Sharding changes no rule. With both fixes, 52,028 writes and
2.0 million probes take 16 s on six threads (37 s of CPU time) instead of 128 to 141 s. The old and new judges' JSON reports are identical on two such histories, one with 62 violations.

### No recovery after a total power loss

About 8,000 callers retry their writes when the fleet returns, because the load evacuates half of a faulty host's VMs. `4a7eb26` recovered twice, in 30 and 16 s, and needed
up to another 48 s for the backlog. In those runs the check spent its CPU time on up to 30,000 probes a second. Once it bounded the probes of moving gates, the fleet collapsed:

| Change; the last two each include the 504 budget | Every node has rejoined after |
|---|---|
| None | Over 70 s, twice: 6,370 and 9,363 recovery violations |
| A 504 lists its awaited hosts within 2% of a core. That walk held the store's lock, and led the leader's profile | Over 70 s. The leader built 170,000 whole states for 5,040 hosts |
| The leader answers at most 2,000 repeated session requests a second. Not kept | Over 70 s. Hosts still heard of a session a minute after asking, when it had expired |
| **Relays pass on at most 2,000 repeated session requests a second** | 22, 48 and 28 s; 15,695 whole states in the first run |

An agent repeats its request five times a second on two links: 50,000 a second in all. They queued in the relays' links, in front of reports and pongs. Dropping them at the leader came
too late, since the queue was before it. A backoff in the agent was not built: it would slow a single host's restart, and its total would still grow with the fleet. The relays' limit was not
measured without the budget for 504s. The failed runs also had 11 and 22 P3 and 3 and 1 P5 reports. The four that were traced came from the judge ignoring the records after an unresolved write.

### A refused write took effect

Three `put_vm` calls on deleted VMs got 409 `fence-pending` just after a failover, and the VMs then existed with those specifications. That gave 344 P2, 338 P3, 1 P5, 9 durability and 23 linearizability
reports. By the code, two attempts with one idempotency key can both wait for the old host's fence, and the one that outlasts the other commits. The leader now answers 504 with an
unknown state while another attempt runs, and the client does so after an unanswered attempt. Storing refusals by key would also cover an attempt that arrives after any other
refusal, but changes the replicated state.

### The check's own overload

Unanswered probes came in bursts that were equal on all agent machines, with 2 s timeouts firing after up to 15 s: the check had not read the replies. Giving probes their own threads
was not enough (2,531 P6 reports before, 19,267 after, on a busier machine). A probe that times out now first reads its socket.

### Results at `98b7aaa`

`--hosts 40 --duration 200 --faults 35`, four at once without LTO. Each run had 35 faults:

| Seed | Acknowledged writes | Reads | Probes | Violations |
|---|---|---|---|---|
| 311 | 20,351 | 24,938 | 619,039 | None |
| 312 | 21,300 | 26,633 | 647,414 | None |
| 313 | 19,900 | 23,402 | 685,114 | None |
| 314 | 28,165 | 30,933 | 675,729 | None |

The rehearsal with 5,040 hosts, seed 303, seven power losses and five partitions had 97,299 acknowledged writes, 122,621 reads and 1,900,163 probes. The fleet rejoined 29 s after the total power loss.
It had **16 P6 reports** and no other. They fall in two episodes of 2 s, in each of which one agent machine left probes unanswered and answered others after up to 1.6 s. That fits a lack of CPU time, and does not prove it.

Three single reports from earlier rehearsals are open. Each may be overload too:

- A gate was closed on a host without a fault, while fleet-wide changes took 5 s (`4a7eb26`).
- A lease had expired 3 s after all relays returned from a power loss.
- A cutover of 463 ms lost a connection that the source had opened during the call. A handoff times out after 250 ms.

## Two store outages around a restarted host

`history_load.py --seed 8204` once reported two gates of a host without a fault, closed for a second during a power loss of all store nodes. The report lists only the faults of the last 3 s. That seed kills the host 3 s earlier, while the store
verifies a power loss of its majority, and the second power loss falls within 0.2 s of the end of that verification. The failing record was not kept, and the seed passed when repeated.

A script that kills the store nodes as soon as the restarted agent logs its session gave that report in three of three attempts. Gates whose rules were in no relay's cache stayed closed until a store node was back, up to 0.9 s beyond the excuse.
Staged VMs stayed closed until the second verification had ended, because their source needs a new grant. Neither is against P6: the agent had crashed, and a new process has no rules.

The judge had ended the host's excuse one lease after the first accepted write, although the store did not serve for that lease. It now follows further outages, but only for a gate that has not been seen open since its agent stopped.

## Wrong guesses

- The first finding looked like a safety hole, because hosts lost their sessions 20 ms after the heal while their leases were
  valid. It was not: a barred agent closes its own gates before its session ends.
- The report first kept the ten earliest violations of each promise. All ten came from one episode, and hid the three
  others. It now keeps one from every 5 s.
- The first test against a disturbed cluster rolled policies back to their first version, and the check rightly found
  nothing: they were still at that version. The test now empties them.
- The crashes, disk losses and migration steps were expected to be the risky part. Every finding came from a node that was
  silent but alive.
- One socket seemed enough for all probe replies. The second 30-minute run had only one episode, 229 P6 reports: 40 paused
  hosts resumed and answered 8 s of queued probes at once, and for 90 ms up to all replies of 273 hosts were lost. The kernel
  had counted 13,497 receive-buffer errors, though for the whole machine. Excusing unanswered probes would have hidden a hung
  host, so the judge is unchanged and each host has its own socket. Side by side, with 400 hosts and five paused racks,
  the single socket dropped 50,821 datagrams and gave 72 reports; separate sockets dropped none and gave none.
- One draw of each kind in a long run seemed enough. It finds what a fault breaks always, and not a race: mixed runs with
  dozens of takeovers were clean, and the takeover defects above need about 500 and 2,400 takeovers. Repeat one short fault at a high
  rate as well.
- A run with 729 P6 reports looked like overload and nothing else, since two other clusters on the machine were as slow in those
  seconds. But one of its three examples had the verdict `gate_closed`, not `lease_expired`, and led to the first takeover defect. The
  check now records its own timer delays, and still excuses nothing because of them.

### On 18 machines

`ba7f881` with LTO, 59 cores, 5,040 hosts, 10,080 VMs, seed 301, seven real power losses and five partitions in 642 s. It had 140,262 acknowledged writes, 165,243 reads and 3,135,840 probes.
Every fault was recovered from, the total power loss in 17.7 s. There was no violation of P1 to P5, durability or linearizability, and there were **1,627 of P6**.

| Reports | Finding |
|---|---|
| About 1,560 unanswered probes | One agent machine had 97% of all such probes, also before the first fault. The p99 of its answers was 616 ms, against 39 to 138 on the others. Its network or processors were probably overloaded, which the check cannot tell from a drop |
| 58 probes of one host on that machine, with an expired lease | **A real fault**, below |
| About 7 other answered probes, such as a closed gate just after the relays' power loss | Not traced |

The split comes from judging the history again without its unanswered probes.

The host lost its lease 5 s after every relay lost power, and regained it 18 s later, when they returned. That fits a floor which rose just before the outage: the host then needs the change to renew, and
above 4,500 hosts the directory omits the store nodes that it would turn to. No smaller check had such a directory. A host below its floor now takes the store nodes' addresses from its witness view.
With real processes, such a host found no relay before the fix and a store node after it, twice each.
A scenario and a mutation cover it. The scenario's first version failed with the fix too, because agents that had the store nodes as seeds took all of their capacity. The example configuration therefore lists dedicated relays.
Reserving capacity for hosts below their floors would cover both, and was not built. The check was not repeated on separate machines after this fix.

On one machine, `ba7f881` had no violation with 500 hosts and 260 faults in 30 minutes (seed 3403679489; 338,280 acknowledged writes, 281,870 reads, 7,229,375 probes).
Nor had `2279cee`, which has the fix, with 40 hosts and seeds 321 to 323 (35 faults each; in all 79,385 writes, 89,315 reads, 1,924,179 probes).

## 500 hosts for 30 minutes, on release 0.4

6e2ad50d ran on 12 reserved cores with seed 3046052091 and 200 faults, five of which ended in a restore. It had 336,238 writes, 287,769 reads and 7,386,948 probes. **The check failed, with 1,339 reports.**

| Reports | Finding |
|---|---|
| 732 of P5: a reply on no connection | The judge still assumed that a restore ends every connection. It now follows a table that the restore found intact, and none of these remains |
| 1 of P5: a denied packet | In observe mode its reply had overtaken it, and opened the flow in the other direction. Only one of the judge's two modules knew that |
| 2 of durability | A VM write repeated one that was sent before a restore and committed after it. The judge compared their times, and not their revisions |
| 1 of live state | **The product's.** A list said that it was complete, and the entries of the VM's former host arrived a second later, after a cold move. An excuse was written, and an independent reader, a model, rejected it. Lists and previews are now incomplete until those entries have arrived |
| 603 of P2 | Permitted UDP flows were dropped as `connection_revoked`. They were not traced, and look like the [needless drops of gaps](region-on-many-machines.md#the-history-check-with-power-losses) on separate machines |

The short runs in CI had met none of the three errors of the judge. Each correction has a test. The check was not run again for 30 minutes.
