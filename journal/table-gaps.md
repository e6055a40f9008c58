# Gaps instead of rule histories

## The problem

A host that lacks the entry of a UDP flow cannot tell a reply from a first packet. If it guesses "first packet", the flow outlives its real rule. If it
always guesses "reply", it drops DNS. Release 0.3 answered "was the reverse allowed recently?" from three partial copies of the log on each host: versions saved
in a late table, `recent-rules` files, and a list of recent revocations for evictions. Each had a size limit, and beyond it was either blind or dropped by blocks of 2,048 ports.

The evidence that patching had stopped converging:

- Ten known issues had this one cause, four of them wrong answers. Each repair had traded a wrong answer for a drop, or the reverse.
- `history_load.py` failed with five of five new seeds, on 1,886 dropped UDP probes. 65% were at a later epoch than the VM's first drop: the late state followed the VM for 16 minutes.
- Three more wrong answers appeared: a restore reopened a revoked flow, a stateless rule hid an origin, and a stale TCP entry admitted a reverse connection through a fleet `deny`.

## The design

For every unexpired flow, the table has an entry whose origins include the true one, or a gap that covers the flow. The store says what was revoked
(`revocation-records.md`). One function, `check_gaps`, replaces three branches of the filter.

| Decision | Why |
|---|---|
| A loss stores only its expiry | An unexpired flow was allowed within one timeout. So "the version enforced one timeout ago", evaluated at the packet, is always a valid start. The first plan stored a revision in each gap |
| A late gap starts at a checkpoint | Each export ends with the source's version. Without it, a revocation minutes before the staging drops new flows |
| The late gap stays in the agent's label | Its end is a fact of the grants, and the handoff of 0.3 already carries it. In the table it would become a permanent loss on the next host, although the entries can still follow |
| Gap expiries are exported after they have passed | A late table confirms an origin by the absence of its key only if it had no gap when the target saw the first packet. 0.3 dropped ended gaps from exports |
| A missing file is the loss | Every labeled table has a file, empty until first use. That replaces the host-wide marker, the `unsaved-tables` record and the `@lost` files. A full directory now affects only the table that could not grow |
| The view says how a VM arrived | A host cannot tell `place` from a recovered source or a missed staging. All three are a new active grant without a table. The store derives the answer from the VM's migration; only a reverted cutover needed a new field |
| A stopping source says that its copy is final | It has closed its ports for good. This was the most common trigger of the drops |
| An entry with both origins has a stream's timeout | The entry that it stands for may have been a stream, and the gap can end before that one would have |

## Ordering TCP entries

0.3 ordered merges with four flags and a label field, and still lost to "another epoch, then a late record". `reversal_model.rs` copies any table to any host at any time:

| Order between opposite origins | Result |
|---|---|
| The record wins, or the entry wins | Counterexample |
| The later epoch of use | Counterexample: a target uses its stale copy for the new connection's segments |
| The epoch of the first packet | Counterexample: two connections in one epoch |
| Epoch and time, stamped only when the direction changes | Counterexample: the ports are reused in the old direction |
| Epoch and time of the VM's last SYN or SYN-ACK | No violation |

The first packet does not order two states of *one* connection, such as a returned table that has seen the close. So the stamp also has the epoch of the last use, and takes 24 bytes instead of the planned 16.
It is a separate array in the same file, which a hit never reads. A union of origins for TCP was the simpler option, but cuts a permitted connection when the other rule goes. It remains for entries of 0.3, which have no stamp.

## A stale TCP copy

Stamps order two entries once both are on one host. Until a late table arrives, the target has only its copy, and the source may have seen the ports reused in the other
direction since. `lossless.rs` excused that at first.

| Option | Result |
|---|---|
| The target drops a copied entry during a late gap | Not built. It cuts every outbound connection after a source's crash |
| The target compares sequence numbers | Not built. A busy connection has moved as far as a new one, and the remote side chooses its initial number |
| The target asks the revocation records | Not built. They omit TCP, so any change would count. With TCP in them, a VM that may open any outbound connection would still need both rules for each inbound one |
| The source pins the copy's origin until the target has confirmed the removal | Built. `pin_model.rs` has counterexamples for a pin that ends at the removal, at its export, or at any confirmation |

The pins replace the list of the last 65,536 exported removals, and the confirmation is the existing `CopyComplete`. They need no file, because a crash ends the staging.
An abort returns the VM to the source's table, so the target pins what it has imported until the decision. `lossless.rs` found that a takeover lost those pins for a restamped entry.

## A kept table

Pins left one case: a table outlives its migration, and later gets the VM without a handoff. The host in between may never have had its keys, and so cannot pin them.
A late table that arrives after the VM's next move has the same fault. The rule is now that a TCP entry has one origin only while every host that has run the VM since has pinned it.
Any other is *outdated*, and needs the rules of both directions.

| Option | Result |
|---|---|
| Discard the TCP entries of a kept table | Not built. It cuts every outbound connection after a cutover to a dead target is reverted |
| Treat every entry in a late gap as outdated, and delete the pins | Not built. After a source's crash, any rule or group change would cut every outbound connection. Narrowing that needs TCP ports in the revocation records |
| Trust the entries again once the late table has arrived | Not built. The host in between may have lost its table, and with it the reversed connection |
| Mark the entries where the agent knows of a host in between | Built: at a staging or a placement onto a table that another host has followed, at each loss by an arrival, and for records that were sent for an earlier epoch |

An outdated entry gets its origin back from the current source's record, since an export pins it. It also does if its reverse is denied at the version up to which its table was complete.
That test runs at the entry's next packet, so a rule change before then cuts an idle connection, and so does a restart of the agent from a file. The mark reuses the provisional origins, so a hit runs no new code.

An abort marks nothing, because the target has pinned the handoff. That leaves late entries which reach the source between its release and the decision. They count as outdated too.

The first version failed three cases on real processes. It exported an outdated entry with both origins for good, which cut the connections of an undelivered table after an aborted staging on its host, so the version now
travels with the entry. And a late table that resumed on its old link had no checkpoint, so a handoff now repeats it.

## What the checks found

- `gap_model.rs` has no violation in 1,750,387 states with migrations and 21,572 with a lagging host, and a counterexample for each of ten mutations.
- `lossless.rs` runs the real filter against a table that loses nothing. Every difference must have a named cause. Its three failures were the test's own: twice a frozen clock gave two processes one stamp, and once it expected an expired record to show an origin.
- Uniform steps over five flows missed 4 of 21 mutations, all in the narrowing of origins. Following one flow did not help. A scripted late migration with optional steps catches all 21.
- `history_load.py` passes with seeds 7101 to 7103, 7114 and 7115, each alone on four cores. Three at once on those cores broke its time limits.
- The unit tests found an overflow on the deadline of a staged table, which is `Duration::MAX`.
- A first version added 5 s to the timeout for the transit of records. A case with an 8 s timeout then dropped DNS. The allowance protected nothing: transit prolongs a real entry, not a missing one.

## The arrival describes a grant

A random test on real processes revoked flows in 25 ways between crashes, migrations and restores. It found two holes, both in the view's arrival:

| Hole | Repair |
|---|---|
| The arrival named the host's role in the *latest* migration. A target that missed a cutover and the next staging was told that the VM had stayed, and kept an outdated copy without a gap | The migration record keeps the epoch at which the VM came to its source. An older table has a loss |
| A store or relay of 0.3 sends no arrival, which meant a placement. A recovered source without a table, and a target with a final copy, then had no gap | A placement is explicit. Without an arrival, a table has a loss if it skips to another epoch, or if it is new, unless its VM is newer than the session and has no other grant. A loss for those too would drop the first queries of each new VM. Ignoring only a final copy that came without an arrival failed, since a host can have links to both releases |

## Tables across a restore

`history_load.py --seed 7115 --restore` forwarded 13 replies through the entries of a VM that was created after the backup, under the id of a restored one. A table passed to any VM that
"already existed" at its label's revision. That identifies a VM within one history, but a restore brings back the deleted predecessor, which is older still. The label now holds the VM's
first revision, in the field that held its specification's version, and another history needs an equal one. A label of 0.3 is equal only if its VM was never edited, and otherwise costs a loss.
The simulation had missed it because a restore replaces the oracle's ledger, which also forgot the creation.

The same run dropped 2,038 permitted probes. The load does not reconcile: it continues from the backup's hosts, which lack the tables, and each loss then follows its VM. Those drops are necessary, because
the lost entries may have allowed and revoked any flow. The record check now excuses `connection_revoked` only for such a table, within one timeout, and where the reverse is denied.
A first version took a cold move to end a loss, and reported 186 drops. But a live source hands its table on then too, with its gaps.
That also gave intact tables a gap: when a reconciliation moved a VM back to its real host, the backup's host handed on its loss, and `table_loss_is_forgotten` could open no new flow.
A host now ignores the copy for a placement that has taken over its table from before the restore.

## Stale tables across a restore

A table from before a restore counted as current on whichever host the new history named. Reading suggested two wrong answers, and `restored_table_admits_reversed_connection` reproduced both:
a revoked TCP connection passed under an old entry, and a revoked UDP flow reopened. Within one history the store's arrival says whether another host came in between. A restored store has lost that,
so each half of the answer now comes from the node that has it, and `arrivals.rs` combines them.

| Interval | Who knows | Evidence |
|---|---|---|
| Until the old store stopped | The host | Its label says whether its last view gave it the right to forward. A release, a staged copy and a later view without the VM all clear that, and the table is then outdated and has a loss |
| Since the restore | The new store | The arrival is `Restore` if the placement precedes every session, and `Reconciliation` if an operator has confirmed the host's claim. After any other placement the TCP entries are outdated |

| Option | Result |
|---|---|
| Outdate every table at a restore | Not built. The version changes, so it cuts every outbound connection of the fleet |
| Derive the release from the label's delivery and undecided target | Both are cleared before the grant is retired, which `table_whose_grant_was_not_yet_retired_is_stale_after_a_restore` shows |
| Merge the table of the backup's host, and let the stamps decide | Not built. A placement usually follows that host's death, and its stale entries would revive closed connections |
| Let the host compare the epoch with its session's | Not built. A host that connects late cannot tell that another has had a gate |

`Reconciliation` also says that the host's table is of the confirmed guest, so a VM that the backup lacks keeps its connections. The first plan for that had the claim carry the VM's first revision.
It also gives a loss to a confirmed guest whose host has no table, which a placement did not. And the same function found a hole within one history: a kept table that was staged again after its source's
session had ended got no loss, although a new table did.

One case has no evidence: the host was cut off or stopped while the VM left, and the restore lost that move. Its inputs equal those of a host whose guest has stayed, which must keep its connections.
No live connection meets that table. The guest returns with its connections only through a staging, which outdates the table. A reconciliation moves the VM to the other host, which ignores this one's copy. A guest that restarts there has none.

A second reader checked that a permitted SYN may replace an outdated entry at once. A remote SYN can thereby revive a revoked connection whose port an ingress rule allows, as it can for any revoked entry after 60 s, and for a lost one at once.
`lossless.rs` had hidden the bug behind that change: it excused refused SYNs, and every protocol, for ever after a staging on a kept table. It now follows the TCP entry through each table.

## A needless loss, and what the record check excuses

`history_load.py --seed 7115 --restore` failed in 2 of 6 runs, with 59 and 64 drops. Both times a VM was placed on a stopped host, half a minute before the restore. The next session found a placement older than itself and no table,
so it recorded a loss: an earlier session might have run the guest. That loss followed the VM and cost nothing, until the restore made every reverse flow possible. The first guess, from an earlier failure, was a migration that was staged in the backup.

| Option | Result |
|---|---|
| Trust the position file, or a marker of a graceful stop | Not built. The file lags, and an old disk can hide a session |
| The store records where each host's last session ended, and offers that with the next | Built. A placement after it has reached no session. It counts only within one era |

The check had excused every later drop of a VM once any host of any of its moves had had a long fault, even a stutter. `restore_gap_driver.py` now follows the table from its first placement, with the causes that the manual names and the sessions in the agents' logs.
In the same six records it still reports both failures, now with 29 and 174 drops, and of 370 new flows that were forwarded after the restore it would have excused the drop of 1. P6 now also names the late gap of a source that crashed before the restore: its checkpoint is as unknown as a loss's start.

## A first arrival that a staging hid

`history_load.py --seed 9312 --restore` dropped permitted flows in one of three runs on two to four cores. The killed agent in its report was a coincidence. A VM was placed on a host that was cut off, then staged, and
the staging aborted before that host had a session again. Two rules each recorded a loss, and `staging_after_restore_drops_new_flows` was the first of them alone.

| Rule | Why it was needless | Repair |
|---|---|---|
| A guest that returns to a host without its table has a loss | `Return` replaced the arrival that the host had yet to see. A host that has missed a placement cannot have released it | `Return` carries the first arrival's kind with its epoch, and a host whose table is older acts on that |
| A placement from before the end of the previous session has a loss | The same process had that session, and knows the last revision that it received | The offer names the previous session, and a process that had it uses its own position |

Treating `Return` as a placement whenever its grant precedes the sessions was the first idea. It covers neither an abort, which issues a later epoch, nor a reconciled VM, nor the same steps without a restore.

A restore also gave a loss to a VM whose tenant it changed back. The tenant had identified the VM before the label held its first revision. Within one history a change of tenant keeps the table, with every entry judged
again and the former tenant's figures hidden, so the comparison is gone. `restore_gap_driver.py` no longer excuses that, nor a missed placement without a restart of the agent. Judged that way, three of five
saved records of the old binary fail, with 19 to 100 drops. It had also taken a bulk load's acknowledgement for an open gate, which that does not wait for.

## A restore's own loss must drop

The backup has a VM on host H, which lacks its table or had released it. In run A the VM moved to host X after the backup, and the guest is started again on H after the restore. Run B begins alike. Then H is cut off,
a rule allows UDP to port p, a peer opens a flow on X, the guest migrates back to H, and the rule's revocation is acknowledged once H's lease has ended. X and the store are destroyed.

In both runs H has received the same messages, and the restored store has the same backup. In B, the guest's next packet from port p answers a revoked flow. Forwarding it would open an entry that admits the peer again, against P5 and the promise
that a revocation cuts a connection. So both runs must drop it, for any port whose reverse is denied now, until such a flow would have expired. The same holds for a table that is lost after the restore with the guest in place, since the lost entries
may have allowed any port. `epochwall check` expects these drops and no other; of the 74 reports in a run of seed 9302, 37 were such drops. The others no longer occur, and the one that was read came from the hidden arrival above.

The argument does not cover a gap that began before the restore on a host that kept running: it has had every rule that matters.

| Option | Result |
|---|---|
| Keep the old gate for 3 minutes, and ask it | Not built. It is exact, but cannot follow a migration |
| A bitmap of ports with each gap | Not built. Each new loss, import and epoch must then widen or reset it |
| Two slots in the table that say which UDP ports the guest's rules had allowed before the restore | Built. That is a fact about the guest, so it holds for every gap and on every later host. A gate that closes with a gap computes it, and a restore that finds the table current confirms it |

A rule for all UDP ports of a group still makes each such flow suspect, as a detachment does.

These drops need no exception in P6. It covers a host that reaches the stores or the witnesses within each lease, and a restore stops all of those for at least 30 s.
They follow from the writes that the restore loses, which Durability has always excepted.

## The judge's two exceptions

The judge had excused a UDP drop after observe mode for every VM that had ever moved, and one after a restore for any fault of the VM's host. The argument above holds for observe mode too, which has allowed every flow,
but only in a table that lacks entries. `judge/gaps.rs` now follows the table, and knows which faults lose one. A migration between healthy hosts, and a pause, partition or crash of a host whose VM stays, excuse nothing.
The judge expects the loss of one restore to outlast the next, which it had reported.

Runs with two and three restores then showed new VMs with a gap, because their host still had a table with their id. One that only waited to pass on late entries is now dropped at the restore.
One whose handoff is unconfirmed stays, since a lost revert may have left its guest there, and the judge expects that after a fault of either host.

## A placement of a running guest

A placement told a host that its guest has no connections. A tester, a model, placed a running guest that a restore had lost, on a host that had lost its tables too, and a revoked outbound flow continued as an inbound one
(`guest_lost_by_restore_keeps_revoked_flow`). Reading found the same without a restore, when a VM is placed again on its stopped host, and for a staged copy whose guest a lost migration had brought.

Such a guest is known to the store or has a table, unless both have lost it. Each of them knows of its own loss.

| Option | Result |
|---|---|
| Every placement after a restore has a loss | Not built. Each new VM of the fleet would drop DNS for 3 minutes |
| Every placement after a start of the agent has one | Not built. The same, after each graceful restart and on each new host |
| A flag of `place` for running guests | Not built. The caller that forgets it gets the wrong answer |
| A marker beside the files says that none is missing, and the store says whether it was restored within 16 minutes | Built. Without the marker, a placement has a loss dated at the process's start, so it ends when the lost flows would have |

A recovery can lose entries unnoticed if their only witness was a host that has lost its runtime directory, and with it [the last second of its position](agent-background-work.md#the-position). Its guests
are then running without tables, under rules that no record has. So the store's flag covers recoveries too, and a table that such a host creates in a new era says that its earlier rules are unknown.

The marker returns with the first view of a store that knows every guest. A guest can also reach a host without a table if its hypervisor migrates it before the staging is acknowledged, which the manual forbids.

## TCP in a late gap

Any new version made every untracked TCP segment suspect whose reverse is denied, so an unrelated UDP rule cut direct server return for 16 minutes.

| Option | Result |
|---|---|
| Record TCP rules like the others | Not built. Most edits are of TCP rules: they would push the UDP rules out of the 64, and fill a record of 1.8 KB for nearly every policy |
| For each direction, the last revision that may have revoked TCP | Built: two numbers in a policy's record. A set counts only for the directions whose rules name it |

The record has no ports or addresses, so the removal of an unrelated TCP rule, or any change of a list, still cut those connections. But the source forwarded under no version after the one with which the target's gate opened.
The table now keeps that gate during its late gap, and classifies the reverse under it. The records count only between the last copy and that gate, which stays a known issue: `late_gap_drops_one_way_tcp --attach --before-cutover`.

## A NIC that returns to its network

A NIC's entries stay under its old tag when its `network` changes. If the guest then reused a connection's ports in the other direction, and the NIC returned, the stale entry admitted the new connection after its rule was revoked.

| Option | Result |
|---|---|
| Outdate the entries of a tag when a NIC joins it | Not built. It cuts the connections of the bond that the NIC joins, and a target does not know the earlier identity |
| Give an entry both origins at any SYN against it on another NIC | Not built. A sender on one network could cut a connection on another |
| The same, only at the VM's own SYN or SYN-ACK | Built. The pins and the flow cache's permission for SYN-ACKs follow that |

## Not done, and why

| Idea | Why not |
|---|---|
| Aging a record in transit | It needs a request to echo in each chunk. A slow record only prolongs the idle timeout of an entry that still needs its rule |
| Refusing timeouts over 16 minutes | An expired record answers "may have allowed", so they are safe |
| A bounded, exact record of evictions | Impossible under an unbounded flood. Two known issues remain |
