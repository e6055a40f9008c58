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

## What an edit costs a host

At 30,000 hosts the agents' machines were overloaded with sets. An edit of a set marked each VM that uses it as unsettled, and so rebuilt its
rule version and its gate. A policy's edit already replaced one index in place. Both now take that path.

Three clusters of 300 hosts ran at once on a busy machine, each with the production fleet and one build without LTO. They got the same changes,
ten per second. The figures are µs of an agent's CPU time per change, less its idle cost: the median and range of five rounds of 20 changes.

| Change | VMs per host | Before | In place (e99a7aa) | By position, one `Arc` per set, host tables |
|---|---|---|---|---|
| One rule of the wide policy | 2 | 196 (178-217) | 178 (169-214) | 202 (192-227) |
| One prefix of its set | 2 | 223 (207-245) | 178 (159-197) | 191 (173-192) |
| One rule of the fleet policy | 20 | 230 (225-241) | 217 (197-231) | 235 (218-271) |
| One prefix of its 10,000 | 20 | 442 (406-451) | 264 (229-274) | 254 (243-267) |
| The last row over the first | | 2.26 | 1.48 | 1.26 |

Only figures of one column compare well, because the clusters' idle costs differed by a quarter. On the same VMs, a set's edit now costs no more
than a rule's. An edit on every VM still costs 1.16 to 1.26 times one on two VMs. By profile, half of the block list's excess is cache misses in
each VM's rule version and bindings, and half is copying a path of the larger tree. One slot that all gates share would remove the first half. It was not built: a
lagging gate must keep its old version, so it needs a second representation.

While a host loads, sets added string comparisons: each arriving body sorted the dependencies of all closed gates, and started to build each of those
gates. That was about a tenth of the agents' samples at 1,000 hosts, and 6a1ad3b removes it. The gain is within the noise of single loads (55 to 80 ms of CPU time per agent
with any build). No function of sets stood out in the profiles of the relays or the stores at 1,000 hosts.

## Checks

The oracle derives all groups anew after each command, without the store's indexes. In 40,000 seeds it found no defect of sets. Four seeds
failed for other reasons: one opened a gate at a version from an earlier grant, and three did not retire a witness set in time after a restore.
Each of the 34 mutations for sets is caught.

Of the 210 older mutations, 29 no longer matched the source and two no longer compiled, and nothing had shown that. CI now runs
`check_mutations.py --dry-run`, which finds the first kind.
