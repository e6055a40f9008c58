# Large edits travel as deltas

## Problem

An edit of over 1,024 rules or 8,192 prefixes sent the whole body to every host. A refresh of 25,000 prefixes in a list of 175,000 was 606 KB for each host, and held
the list's patches for 8 to 15 s on 3,000 agents. Replacing a tenth of 20,000 rules cost as much as replacing all.

All times here are from a busy shared machine, and from builds without inlining between codegen units, in which an index build or a merge takes two to three times as long as in a release.

## Who may read a delta

A delta reveals parts of its base, so a host must not choose any base.

| Option | Decision |
|---|---|
| The delta in the chain of effects, at any size | No. It would delay every later change of the host |
| The store answers a preparation's key with a delta | No. An agent of 0.3, or one without the base, has the same key |
| A second token in each announcement | No. It adds a field to every effect, and serves only one base |
| **The host combines the tokens of both versions** | Their exclusive or proves that both were announced. The store tries its at most 33 retained versions as the base |

Relays need no change, so one of 0.3 passes deltas on. A store node of 0.3 refuses the key, and the host fetches the whole body. A host that was away for several versions gets one delta for all of them.

## How a removal is named

For 2,000 of 20,000 rules, as a share of the whole body. All but one are computed from the record sizes.

| Name | Ids of 6 characters | UUIDs |
|---|---|---|
| The whole rule, as in an effect | 0.20 | 0.20 |
| Its id | 0.13 | 0.17 |
| Its id without the prefix that it shares with the previous one | 0.115 | 0.17 |
| **Its position in the base, with a digest of the removed rules** | **0.107**, measured with ids of 10 to 13 | 0.102 |

The goal was 0.12. Positions also serve sets: one byte for a removed prefix, and three for an added one, which makes the refresh 50 KB.

## The refresh, step by step

`scripts/benchmark_bodies.py`, medians. The first two rows had 600 hosts on 16 cores, and the last two 60 hosts.

| Step | KB to a host | Agent, ms | Store node, ms | Time, ms |
|---|---|---|---|---|
| Whole bodies | 606 | 8.5 | 188 | 800 |
| Deltas, and 10 chunks in the log instead of 50 | 50 | 11.3 | 94 | 553 |
| The same, on 3 cores | 50 | 12.3 | 79 | 399 |
| Leaves merged by runs, on 4 cores | 50 | 6.1 | 39 | 173 |

The first version was slower on the host than decoding the whole set, because it compared every member with the edits. 25,000 scattered edits touch all 700 leaves, so the host's floor is one copy of the set, an estimated 0.5 ms.

## Small deltas overloaded the hosts

Bytes had been the only pacing, and they had stood in for the hosts' work. `--scenario region` on 200 agents and 4 cores, two refreshes a run, in ms:

| Variant | The refresh | Narrow p99 in its phase | Without a refresh |
|---|---|---|---|
| Whole bodies | 1,186, 965 | 109, 53 | 38 |
| Applied on a thread at low priority, after the receipt | 504 to 582 | 167 to 209 | 17 to 21 |
| Applied before the receipt | 402 to 539 | 271 to 328 | 14 to 17 |
| On a thread, and eight times its size in the window | 507, 530 | 173, 124 | 17 |
| **Before the receipt, and eight times its size in the window** | 468 to 659 | 40 to 83 | 17 to 19 |

Neither half works alone. With both, the relay keeps about as many hosts busy as there are processors. The rate that a distant network is allowed beyond the window still counts real bytes.
A base of over 2 MiB uses the thread, so that its host's other changes do not wait.

On 1,000 agents and 16 cores, in one run each, the refresh took 499 ms against 1,241, and narrow changes in its phase had a p99 of 49 ms against 23. Without a refresh they had 17 against 23.

**In these builds both goals are missed:** a tenth of the time, and twice the usual p99 for other changes, which have 2.4 to 4.9 times. The 1,000 merges are 380 ms of all 16 cores, which real hosts would spend in parallel.
Whole bodies disturbed the others less, because they came more slowly. A release build, whose merge is shorter, was not measured, and neither were 3,000 agents. With 3,000 hosts in the swarm, where one process applies the delta once,
the refresh took 262 ms and the narrow p99 went from 10 to 20.

## A true rewrite

The goal was 0.3 times the time. **It is missed: a rewrite takes as long as before** (425 against 428 ms on 600 hosts and 16 cores). Its floor:

| Part | Cost | At 470 hosts of one relay |
|---|---|---|
| Parsing, the upload and the commit | About 70 ms ([large-writes.md](large-writes.md)) | 70 ms |
| The index | At least 2 ms on each host ([body-window.md](body-window.md)) | 29 ms of 32 shared cores; 2 ms on real hosts |
| 570 KB through TLS and TCP | 1.3 ms of CPU time, both ends together | 19 ms of 32 shared cores; 215 ms at 10 Gbit/s |

On one machine, 1,000 hosts have a floor of 170 ms against the 360 that a release takes, so no delivery can reach 0.3 there. On a network the bytes decide. Two ways to send fewer:

| Compression of 436 KB of rules | Ratio | Decompression |
|---|---|---|
| zstd, level 1 | 1.43 | 0.9 ms |
| The same, with each field in a column | 1.9 | 0.7 ms, and the transposition |
| xz on columns, as a bound | 2.2 | |

Addresses, ports and priorities are nearly random. Decompression costs a host what the saved bytes do, so it was not built.

The example `rack_copies` in commit d6f9580c sends 570 KB to 475 hosts over mutual TLS: directly, or to one host of each 19, which pass it on in a tree and verify its SHA-256 digest. It has no
agent and no index, runs on 10 cores, and paces the relay's bytes itself. Three alternating runs, in ms:

| The relay's rate | From the relay | One copy for each rack |
|---|---|---|
| 1 Gbit/s | Over 2,000 | 406, 352, 290 |
| 10 Gbit/s | 224, 220, 226 | 291, 318, 305 |
| 25 Gbit/s | 132, 118, 109 | 267, 254, 297 |
| Unlimited | 112, 103, 112 | 250, 212, 287 |
| CPU time for each host | 1.2 to 1.8 | 2.8 to 3.2 |

Copies in the rack win only behind a slow relay, because each needs a handshake and a digest. Their times here are those of shared cores: on real hosts the tree would take an estimated 25 ms, and so save up to 200 ms at 10 Gbit/s.
**Relays still send every copy.** That is within the 500 ms of a wide change from 10 Gbit/s on. The hosts of a rack also have different relays, so the store would have to assign their peers, and a slow or hostile host would delay its rack.

## Revoked certificates

The directory had every revoked serial number, and went to every host after each revocation and on each new link. A relay now sends the recent ones and a digest of all. An agent whose list then differs fetches the directory,
so no relay has to know what its hosts have, and an agent ends with exactly the leader's list, as before. With 3,000 serials, a revocation takes under 200 bytes instead of 100 KB. The leader still sends each relay the whole list.
