# One object for each policy on a host

## Problem

The host kept one index for each policy, but each VM had its own list of every policy and set with their versions and indexes. So:

- An edit visited each VM that used it. For the fleet's block list that is every VM, and the [swarm](where-the-time-goes.md#how-the-swarm-became-cheap-enough) had to merge those edits to run at all.
- Each event visited every VM that waited for a body or was staged, and rebuilt the report's statuses.
- Each arriving body visited every waiting VM. A restart cost the product of the sets and the VMs, in time and in memory.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Share the whole list between VMs with equal policies | A host's 20 VMs mostly have different lists, so a patch of the block list would still change 20 objects |
| A settled VM keeps no list, and copies one when it starts to lag | The copy costs work for each set and VM in one event, which the turns exist to prevent |
| A history of versions for each dependency, read as of a revision | A VM's version is the maximum over its dependencies, and a staged VM's is read at each event. That needs a cache, which every edit invalidates |
| Sets bound for each policy in the datapath too | It would end the last work for each combination of policies. It changes every search of the filter, for a case that the turns already bound |
| **One object for each policy, with its sets** | Chosen |

## Design

- An object has the policy, its sets and groups, their highest version and the number that lack an index. A policy that names a group has one for each tenant. A VM's rule version is a list of handles.
- An indexed edit changes the object in place, and hands the datapath the object's list of VMs without copying it. Users that lag are first moved to a copy.
- Any other change retires the object, which costs nothing but marking its users. The first of them to take its turn builds the next.
- Gates whose policies have the same sets share one `SetBindings`. A turn charges only the first of them, and a staged VM, which has no gate, nothing.
- A VM that only a body, a floor or its own change can advance is not visited. The lagging ranges are one counted set for the host.

The datapath still stores one pointer into each affected gate, twice. Removing that would put a second lookup on every batch of packets.

## Result

Builds without LTO on a busy shared machine, one run each unless stated.

| Case | Before | After |
|---|---|---|
| Restart with 2,500 sets on 8 of 1,508 VMs (`restart_time_grows_with_sets_times_vms`) | 6.2 s | 0.96 s |
| The same with the sets on all VMs (`--shared`) | 28.7 s | 0.92 s |
| Restart with 8,000 sets on one VM (`restart_stops_vm_with_many_sets`) | 1.8 s | 1.8 s; 0.6 s once the scheduler listed only the tasks that can start |
| Restart with 2,000 policies of 200 tenants, against one tenant | A known issue | 1.14 against 1.15 s. This is the gain of the [order of owners](bugs/bug-many-owners-prolong-agent-restart.md) |
| Another tenant's slowest edit beside 1,100 staged VMs and 430 edits a second | Seconds; a known issue | 0.04 s |

A patch of the block list in a swarm of 4,000 hosts, in µs of its threads for each update, with the relay and without the idle cost:

| Variant | µs |
|---|---|
| Shared policies | 20 to 22, in three runs |
| Also hash maps for the four lookups by id, and no search of the graph for a cached dependency | 15 and 16 |
| The swarm merges the edits, so that the host gets an empty effect | 7 |

The rest is cache misses, with no function above 3%. At 100,000 hosts and five patches a second the difference is still four cores, so the swarm keeps merging.

## What went wrong

- The cache of bound sets was first cleared whenever any object was freed. The last VM of a turn frees the old object, so the next VM bound the sets again. A test found it.
- An object that only a lagging VM's old version has goes stale, because the host stops following a policy that no view has. A rule that retired it at once survived its mutation, and was removed: the policy's next announcement finds only lagging users, and retires it.
- The tests of the turns used VMs with equal policies, which now cost nothing, so they stopped testing the turns. Each of their VMs now has a policy of its own.
