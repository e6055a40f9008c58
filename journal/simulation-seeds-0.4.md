# What 100,000 seeds found in release 0.4

Each mechanism had passed a few hundred seeds by itself. The merged work failed about one seed in 8,000, mostly where a recovery meets another mechanism.

| Seeds | Cause | Fix |
|---|---|---|
| 4811, 5740 | A recovery interrupted a restore. It counted only registered witnesses, and a recorded set of the earlier history had members without a slot. The status told the operator to start running witnesses | For recorded sets, any process counts, as in a restore without a recovery. The sets of the log still need registered ones |
| 18685, 30145 | A body came with the revocation record of a newer version, which a recovery then lost. No later edit had that base, so every edit pruned the record | A record follows an edit if its version lies between the edit's base and its version |
| 22220 | After a restore's 30 s, a late witness replaced the set only to add its failure domain, and the old set stayed for a further 10 s lease | A set with the current members is retired as soon as the hosts have left it |
| 38343 | Every voter returned to the directory as a restore's `store init` had left it, and issued the same revisions again | A restore's first leader skips revisions |

## Options for the unused directory

| Option | Verdict |
|---|---|
| Exclude that image from the simulation | The manual permits it if every witness is restarted, and promises unique revisions |
| Skip only without the first-start file | Leaves most restores as they were, but the file is known to one process, and writes wait on replicated state |
| Skip in every restore | Chosen. It costs one entry during a suspension of 30 s |

The directory of a new cluster still looks new. The simulation's restores begin in era 0 and real ones in era 1, so only a disk loss takes the simulation through this skip.

## A fault of the simulation

Seed 79559 held three elections within 3 ms, lost them, and recovered 100 ms later. The strides had outrun the wall clock, so the skip fell short. The consensus crate
prevents that by saving a new term at most once in 100 ms, which the simulation's Raft omitted. Delaying its elections would have removed races that it should test.
So they stay, and the wall clock that a skip reads counts the omitted wait.

## Mutations

The dry run compiles nothing, so three mutations had stopped compiling unnoticed. One made a fixture loop for ever. Two passed their named tests, which no longer
reached the removed rule: a late handoff is now relayed before the check of the released epoch, and an isolated host is barred before it gets a floor. Each has a new test.

## Dense seeds

Three hosts with sets of five prefixes never fetch a set's delta, and no effect reaches the 64 hosts from which a relay paces it; the simulation has at most 64 nodes. Every eighth seed now has 5 to 24 hosts,
sets of 512 prefixes or more, more batches, and relays that pace from two hosts. The first 750 seeds then have 72 set deltas, 72 deliveries with supplements, 1,026 paced ones and 71 beyond the smallest window,
and the test requires 20 of each. A dense seed takes about as long as another. The first 3,750 seeds found nothing.

Later changes of the workload left the first 500 seeds with exactly 20 deliveries beyond the smallest window, and 24 refused handoffs. The 24 hosts had spread over the store nodes' relays, so the unrestricted dense seeds
now give those no capacity. More releases after an abort did not raise the second count (22 and 24). A handoff that is delayed until after the abort does. The counts are now 72 and 62, and no path has under 59.

## Hosts that decide migrations

Once hosts reported a hypervisor's outcome, 3 of 100,000 seeds failed: 18439, 25862 and 50153. In each, a host had reported a migration as failed, and the leader logged that abort just before the run's last step tried to cut the same epoch over.
The store was right to refuse the second decision. That step now accepts the refusal only for an epoch whose failure a hypervisor has reported, and the run still migrates every VM afterwards.
