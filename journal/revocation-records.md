# Revocation records

## The problem

A table that may lack a UDP flow's entry cannot tell a reply from a first packet. If an earlier version of the rules allowed the reverse, forwarding the
packet reopens a revoked flow. If none did, dropping it cuts DNS and NTP. Release 0.3 answered from three partial copies of the log on each host: saved
rule versions, `recent-rules` files and a tracker of announced changes. Each had limits (256 rules, 64 dependencies, 8 KiB, no stop of the agent), and each
repair traded a wrong answer for a drop. `history_load.py` failed with five of five new seeds, with 1,886 permitted probes dropped. The tracker also did work
for each staged VM at each edit, which stalled hosts (`staged_edits_stall_host`).

Only the store has every version, so it now keeps the answer with the rules.

## What a record holds

| Option | Result |
|---|---|
| Ask the store when a gap opens | Not built. Under evictions and a change every second the answer is always stale, and it fails in a store outage |
| A tombstone for each removed rule, with its sets as covering prefixes, and the ids of new denials | Modelled: sound, and true for 19% of the keys that no version allowed. At 2,000 group removals/s, 256 tombstones last 0.13 s, and merged prefixes then cover the resolver. Detaching 20,000 rules from 50,000 VMs visits 10^9 rules. A match needs a linear scan |
| 64 removed rules and a port bitmap for a policy, exact removed members for a set, bitmaps for a list | Modelled: sound, true for 31% |
| The same, with the four refinements below | Built: sound in the property test, and true for 22% in its histories, which resemble the model's |

1. A policy counts as changed only if it gains a rule other than `allow` or loses a `pass` rule, and never for TCP. So ordinary edits leave its denials certain.
2. A changed set makes a denial uncertain only if a set rule has matched. Otherwise a block list in a policy with a final `deny` would drop NTP.
3. A changed list makes no policy's own verdict uncertain. It only continues the search beyond a denial.
4. The bitmap has a second mask, of the port modulo 128. With blocks alone, a rule for port 161 also counted for 123.

One type serves policies, sets and lists. Its pruned revision makes expiry, overflow, restores, upgrades and missing fields one case, in which the
answer is true. The host's and the store's copies therefore need not be equal, only each an upper bound. A later version's record also serves an earlier
version, so a body carries the current one, and no old version keeps its own.

The ports of a policy's live rules are in its index, and grow with each patch until the next build. The store computes them at a version's first detachment.

## Ages

A lagging host enforces a rule long after its removal commits, so a removal ages from its acknowledgement.

| Option | Result |
|---|---|
| The replicated request clock | Not built. It advances only with the API's writes, so it stands still in an idle cluster. A reading can also be older than the entry before it, which would overstate an age |
| The acknowledged revision in every effect | Not built. It adds bytes to the fan-out, and an idle host never learns that its last change was acknowledged |
| Each store node's own clock, with the expired revision replicated | Built |

A node notes when it applied each acknowledgement, and sends those ages with a whole state or a new grant. From then on, the table knows under which version
it judged each batch. A node that has just started knows only the expired revision, so a gap then considers 16 minutes of removals instead of one timeout.
`ExpireRevocations` only stores that revision, and each record drops its expired part at its next change. An idle record keeps its memory.

## Wrong guesses

- **A recovery must prune the records.** The first version did, at each verification, which would have dropped new UDP flows in any gap for 3 minutes after
  a power loss of the store. But a host that has seen a lost entry stops the history, so only a restore continues without entries that were enforced.
- **A lagging index can stand in for a set's size.** A host without the content took it for empty, and pruned the record to 1,024 members, which can drop permitted flows. It now applies that limit only at an edit whose size it knows.
- **The oracle need only check soundness.** A record that is lost on its way counts as pruned, which is sound. The oracle therefore also fails on any pruning that no
  restore, expiry or large removal explains.
- **Collecting a large edit's rules is cheap.** With 20,000 removed rules it made the entry 2.5 to 3.3 times as slow. Those beyond 64 now go straight into a bitmap.
- **Merge the two bitmaps with the closest revisions.** Under continual edits those are always the newest two, so one bitmap gathered the ports of a whole retention. The pair with the
  shortest merged interval is merged instead.
- **Deleting the tracker repairs `staged_edits_stall_host`.** The other tenant's slowest edit still took 1.23, 1.20 and 0.62 s, against a limit of 1 s. By the profile, each edit gave each of the
  800 staged VMs a new rule version. With those edited in place, alternate runs took 0.31, 0.40 and 0.34 s. All used the development build. On a machine three times oversubscribed,
  one of two runs still failed, and so did both of `staged_edits_stall_host --more-vms`: each event still visits every staged VM.

## The record check

`history_load.py` has no check of stagings, so the old report of one that was confirmed while its source was stopped came from another checker, whose record is gone. By reading, the leader
needs the source's report that it has copied its table for that epoch, and the target may become ready after the source has stopped. So only a staging that also began during the stop
would be wrong, and the script now checks that.

With seed 7114 the script reported a closed gate on a host that had been killed while the store was suspended after a power loss. It took the store's outage to end one lease after the fault,
3 s before the store served again. It now takes the first accepted write.

`--restore` failed with seed 7115, for the two causes in `table-gaps.md`.

## Cost

`measure_revocations` applies the same entries at feature level 3, which keeps no record, and at level 4, alternately three times in one process. These are the means of
each run, on a busy machine and without LTO. The row for 20,000 rules is from a later and noisier run, after the fix above.

| Entry | Level 3 | Level 4 | Snapshot |
|---|---|---|---|
| Replace one TCP rule of 800 | 8.1, 8.5, 7.8 µs | 8.2, 9.2, 8.0 µs | 12 bytes more for each policy |
| Replace one UDP rule of 800 | 7.7, 8.0, 7.5 µs | 10.0, 10.2, 10.3 µs | 1.8 KB more for each full record |
| Replace 20,000 UDP rules | 2.0, 2.3, 2.2 ms | 3.0, 3.4, 3.5 ms | 1.8 KB more |
| Detach 20,000 UDP rules from one of 50,000 VMs | 4.7, 4.5, 4.1 µs | 5.2, 4.9, 4.2 µs; the longest 0.6 ms | 50 bytes more for each VM |
| Replace one of a group's 50,000 members | 32, 31, 38 µs | 35, 38, 39 µs | 1.4 MB more after 360,000 removals |

On a host, once for all of its VMs, recording the removal of a TCP rule took 0.05 µs, and of a UDP rule 1.9 µs, most of it probably to copy the 4.7 KB that a gate still shares.
A member took 4.9 µs, averaged over 1,920,000 removals, which then occupied 19 MB, and 4 MB in a body. A whole update and the time for a packet in a gap were not measured.

An edit's effect has no new byte. The limits are 64 rules and 8 bitmaps for a policy (5.6 KB), 8 bitmaps for a list, 2,000,000 members for a group, and for an address
set 1,024 members and twice its size. Records count toward no quota.

## What stays imprecise

- Detaching a policy that allows UDP on all ports makes every new UDP flow of the VM suspect in a gap, for one timeout, whatever addresses the rule had. So does
  removing such a rule if it names a set, or if 64 other removals follow it.
- A removal of over 8,192 members prunes the set's record, and beyond 256 changed sets of one VM all count as pruned. That matters only for the ports of the policy's `allow` rules.
- Rules without a record are exact only for a gap that starts at their version or later, as a late table's usually does. A lost table under a store below level 4,
  or within one timeout of a restore, drops every new UDP flow until its gap ends.
- A relay of 0.3 removes the records and the ages. The host then keeps what it has derived from edits.
