# Sets, groups and fleet policies as dependencies

A membership change needs the guarantees of a rule change, at a cost that does not follow the size of the set.

## Design

Only the chosen design was built, so the other options have no measurements.

| Option | Why not |
|---|---|
| Expand a set into rules | One member would edit every policy that names the set, and a large set exceeds a policy's 100,000 rules |
| Deliver sets by a protocol of their own | Reports, floors and handoffs would each need a second version, and a gate could mix two entries |
| Keep the members of every policy | Most policies are named by no rule, and every VM write would pay for them |
| Drop a group with its last reference | A tenant could make every store collect the members again with each pair of edits |

So a set or group is one more dependency in a VM's version, and shares a policy's effects, bodies and lagging ranges. What is new is that a
host can stop being a holder without knowing it in more ways: a reference is removed, a policy that has one is detached or leaves the
fleet's list, or a VM changes its tenant. A later change waits for each of those. An address's next owner waits for its removal likewise.

## Cost of a change

`scripts/benchmark_membership.py --rounds 3 --pairs 300` ran three stores and four hosts without traffic on a shared machine, in a build
without LTO. The figures are the CPU time of a whole process and the bytes that it receives, per change: median and range.

| Change | Store, µs | Agent, µs | To a store, B | To an agent, B |
|---|---|---|---|---|
| One rule | 1394 (1355-2269) | 194 (189-231) | 482 (480-566) | 99 (99-100) |
| Set of 1,000 | 1483 (1388-2172) | 216 (202-250) | 454 (449-526) | 96 (96-97) |
| Group of 1,000 | 1654 (1477-2464) | 220 (212-252) | 457 (445-539) | 102 (101-103) |
| Set of 1,000,000 | 2004 (1521-2938) | 268 (242-274) | 508 (461-611) | 100 (99-101) |
| Group of 1,000,000 | 1973 (1728-2759) | 257 (255-282) | 490 (461-578) | 105 (104-107) |

A thousand times the members cost 1.17 to 1.35 times the CPU time. The stores' ranges overlap. The difference was not profiled.

| Finding | Fix |
|---|---|
| The first reference to a group of 1,000,000 addresses took 1,428 ms to commit, because it counted each address in a `BTreeMap` | The set is built from a vector, and duplicates are counted only if there are any: 140 ms. One run each |
| From reading: that entry visited every VM of the members' hosts | It visits the tenants' VMs if those are fewer. Not measured |
| From reading: the first change after a snapshot copied the counts of all shared addresses | They are a persistent map. Not measured |

## Checks

The oracle derives all groups anew after each command, without the store's indexes. In 40,000 seeds it found no defect of sets. Four seeds
failed for other reasons: one opened a gate at a version from an earlier grant, and three did not retire a witness set in time after a restore.
Each of the 34 mutations for sets is caught.

Of the 210 older mutations, 29 no longer matched the source and two no longer compiled, and nothing had shown that. CI now runs
`check_mutations.py --dry-run`, which finds the first kind.
