# What proves that a disk is current and whole

## Problem

A [high-water mark](returning-voters.md) shows that its own disk has lost nothing. A recovery resumes a Raft id on a disk without a mark, for example on a copy. The original then still
matched its mark, so two disks had a proof for one id, and the old one could elect a lagging voter ([the bug](bugs/bug-stale-mark-admits-old-disk.md)). The old mark may be on another machine, so the recovery cannot reach it.

## Options for the mark

| Option | Verdict |
|---|---|
| Delete the node's marks for other paths | Kept, because it is the only evidence when every voter returns to its old path. It does not reach another machine |
| Replace each resumed id afterwards, as in a rejoin | Not enough. Writes commit under the resumed id meanwhile. And a voter that kept its mark, answered the recovery and then crashed still has the old membership, in which it forms a majority with the old disk |
| Void a mark whose vote is of an earlier era than a peer's | A recovery beside a proven majority starts no era. The voter of the previous row has not saved the new vote either, and making it do so means restarting its Raft instance |
| Check in every Raft message | A reply with a higher vote moves the old disk's mark forward, so it needs a hook in openraft's `save_vote` |
| **A generation in the marks** | Chosen |

A recovery needs every voter anyway. Before a node resumes an id, it has every voter write a higher generation into its mark, which takes no disk write. A restarted node uses its mark only after a leader, or
a majority with marks, has answered without a later generation. Any such majority of which only a minority are old disks includes a mark that the recovery has raised. Nodes without a mark do not count, since they forget the generation.
A power loss erases all generations, so a new one is at least the recovery's term.

A node of release 0.4 reports no generation and gets none. Until every voter is upgraded, the old fault remains possible.

**Cost.** A restart needs one round of reports before Raft starts, and one election timeout more if there is no leader and a machine is silent. A node that can be reached but can open no connection no longer takes part after a restart.

## Options for a stopped node's directory

| Option | Verdict |
|---|---|
| Check only the segments' numbers and lengths | Kept for directories of 0.4 and earlier. It misses an older copy of the last segment, and must refuse a directory whose full segment had no successor yet |
| A closing record at a clean stop | Restores follow crashes |
| Synchronize a count with each batch | A second `fdatasync` for each commit |
| **Write the count after each batch, and synchronize it for each segment and at a stop** | Chosen. It is one `pwrite` of 12 bytes after the batch's replies. It is exact after a crash of the process, apart from the last batch. After a power loss it proves the last segment, and whatever the kernel had written back |

A running node ignores the count: its mark is exact, and without one its disk counts as old anyway.

## A history that has never run

`store init` chooses a later history id than any running cluster's, and a witness leaves its history for any later one. So a node now feeds witnesses only once its history has committed an entry.
A mistaken history with one voter would commit one, so a first election also waits while an address in `--stores` answers for another cluster.
Refusing `store init` while a `--voter` address answers was rejected: the other voters may be started first, with empty directories.

## What a power loss before fixed slots proves

See the [verdict](bugs/verdicts-0.5-disks.md).
