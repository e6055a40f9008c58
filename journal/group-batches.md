# Batches of VM writes

## Problem

Each creation or deletion in a group that names itself was an effect for all of the group's hosts. In the region's `vm-burst`, 2,000 creations per second in a group of 100,000 VMs,
the store [accepted 250 per second and then nothing](where-the-time-goes.md). The hosts would have needed over 120 million updates per second.

Unless stated, the figures are single runs on a busy shared machine, in a build without LTO, which slows loops over iterators severalfold.

## Where to merge

Only the last option was built.

| Option | Why not |
|---|---|
| In the relays | Every voter has by then built a chain link for each host and write |
| Commit each write, and defer the group's edit | "Remove X from the group", then "allow the group": a host would enforce only the second, and admit X |
| A bulk load of the gathered writes | One refusal fails all, and it has one key, one author and no tenant's checks |
| **One entry whose items are applied as entries would be** | Chosen |

## Revisions and versions

| Option | Verdict |
|---|---|
| All items answer with the entry's revision | Refusals are keyed by revision, and the history check takes a shared revision for a lost write |
| Own revisions in the answers, and the entry's for every version | Hosts see an ordinary bulk load. But a write's `revision` is then no version of its VM, and a checker must be told the batches |
| **Each item leaves the versions that it would leave alone** | Chosen. The simulation's oracle and the history check's judge replay items one by one, and needed no new rule |

The choice needs three rules, and each has a mutation:

- **A lagging range ends at the gate's version,** which can precede the entry's revision. Tested with that revision, a lagging gate confirmed its batch. The leader tests the first item's.
- An item's revision stands for its batch in waits and prerequisites, and none counts as acknowledged for the ages of revocations before the batch does.
- If one item frees an address and a later one takes it, the edit both removes and adds it. So the group gets the version and the revocation record of two entries.

## The interval

A fixed 200 ms would slow a script that creates one VM after another in a small group from a few milliseconds for each to 200. So the interval is 0.1 ms for each host and 1 ms for each further
item of the last batch, up to 200 ms. Above 1,000 writes per second any group reaches the limit. A single write that is acknowledged ends its interval, unless several wait.
No threshold of width remains, so the history check's small clusters make batches too: 14 of two to eight writes in one run of 25 s on 12 hosts.

The constants were reasoned, not tuned. A chain of `Epochwall-After` across VMs gets one write into each batch, and bulk loads are not merged.

## Batching alone still collapsed

**Wrong guess: that a batch is one effect.** A VM has about three policies, and a quarter of those are groups. So 400 creations edited 99 groups, with 112,000 pairs of host and narrow group.
The store built an effect for each combination of groups, each with the wide edit. `measure_state --region --hosts 100000 --phase narrow,changes=0,group-vms=2000,seconds=30`:

| | Effects | Hosts with an effect | Hosts that needed their whole state | Median time to derive them |
|---|---|---|---|---|
| An effect for each combination, up to 16 MiB | 1,895 | 31,746 | 57,164 | 43 ms |
| One effect, and supplements | 2 | 88,910 | 0 | 3.2 ms |

Now the hosts share the widest group's edit. The other edits are kept once, each with a bitmap of its hosts. A delivery names for each host those that it also gets, and the relay composes its effect,
so agents of 0.3 need no change. Such hosts are not among the delivery's ordinary targets. A relay that drops the extension therefore sends them nothing, and never a part of an entry.

| Not built | Why |
|---|---|
| Two effects for one entry | A gate would hold a combination that is no version |
| Every edit to every host | An estimated 8 KB for each host and batch, with the keys of bodies that it must not read |
| Sharing only the encoding of the wide edit | The store would still build thousands of effects for a batch |

A bulk load of members still has an effect for each combination.

## The burst still misses its goal

The goal is that other tenants' p99 stays within twice its usual value, and the writes' own within one interval of a wide edit's. **Both are missed.** These are three alternating runs of each on an idle
machine with 32 cores, in a swarm of 100,000 hosts. The fleet was reduced to 500,000 VMs, with the largest group at its full size. `vm-burst` offered 3,410 operations per second for 6 s.

| | Accepted per second | Narrow p99 | Creations' p99, with their placement | Idle again after |
|---|---|---|---|---|
| Batches alone (`9a46b553`) | 50, 51, 50 | 5.8 to 6.1 s | 5.8 to 6.2 s | 14 to 21 s |
| With supplements (`0b57db00`) | 1,270, 1,012, 1,466 | 1.9 to 3.6 s | 3.4 to 4.6 s | 3.3 to 3.7 s |

In `calm` the narrow p99 was 33 to 64 ms, and a wide change's 125 to 163. No run had a violation or a drop. The typical change waited for its commit and its admission, and under 60 ms for a retransmission.
Each creation is followed by a placement, so the phase offers about 5,600 writes per second, and the same builds accepted only 3,300 to 5,500 narrow changes per second. That explains only part of the gap, and the rest was not profiled.
By the costs below, applying the phase takes about 0.2 s of each second.

## The cost of an entry

`measure_state --region --hosts 100000 --phase calm,seconds=30,wide-changes=1 --phase vm-burst,seconds=10 --phase narrow,changes=5000,seconds=40` decodes and applies the region's entries
on 2,000,000 VMs, with their audit records. Medians in µs. The first two columns ran side by side with glibc's allocator. The third has mimalloc, fewer lookups in the audit trail and the groups, and the
bulk load's fewer lookups of a VM, whose gains were not separated.

| Entry | Before | Holders as bitmaps, and batches | Later |
|---|---|---|---|
| Patch of the block list, on 100,000 hosts | 1,378 | 83 | 64 |
| Patch of a policy on 81,000 hosts | 855 | 27 | 31 |
| 400 creations in the largest group | 197,000 as 400 entries | 15,800 | 11,100 |
| Placement, mostly in that group | 41 | 19 | 21 |
| Narrow patch | 22 | 21 | 23 |
| Creation; deletion, in other groups | 47; 57 | 46; 55 | 45; 62 |
| Step of a migration | 26 | 25 | 32 |
| Acknowledgement of 256 changes | 182 | 225 | 174 |

Holders were a sorted vector, which each change collected, filtered by session and sorted. They are now `roaring` bitmaps, as are the hosts of each policy and tenant, so no entry visits its hosts.
Deriving the chain links of a wide change still does, in 1.4 ms.

**The narrow entries did not get faster.** Removing repeated lookups gained nothing measurable, because the first one takes the cache misses. The audit trail takes about a third of a patch, mostly to find and drop
the oldest record of a full trail. Editing the rules takes a sixth, and no other step over a tenth. Keeping records in their trails, without the shared map, was not tried. At 22 µs, and 6 for the effects, the
one log holds about 35,000 changes per second. An estimated 40 cache misses put the limit near 8 µs.

A batch holds up the log for 11 ms, and 3 more for its effects, five times a second. An item costs 28 µs.

## Waiting only for the hosts that lost a policy

A change of a policy waited for every unacknowledged change that had detached it, and so for each host that merely names the deleted VM's group. With such a host dead, a rule change took 4,321 ms, and now takes 3.7.

Making the hosts that lost the policy holders of the later change is wrong: a gate can lag behind the detachment and not behind that change. So a detachment names its hosts, and the later change
waits until each has confirmed the detachment. Removals of addresses and references, and a VM's previous write, are still awaited whole.

## Conditions

A VM's `version` follows the members of the groups that it names, so another VM's creation fails its `If-Match`. `if_spec_version` compares only the VM's own last write.
It is a query parameter, because release 0.3 refuses an unknown one and would ignore a header.

**Reverted:** commit `ff4c1b84` also let `If-Match` and `expected_vms` accept an earlier version if only members had changed since, so that existing clients would gain too.
Release 0.3 documents 412 for any other version, and the model of `history_load` caught the difference. The exact condition must also see the groups that earlier items of its batch have changed.
