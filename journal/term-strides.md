# The term in the revision

## Problem

A cut-off leader's uncommitted entries can survive the other voters' disks. They then commit with the revisions that the next leader gave to writes that are now lost.
Clients hold those numbers as changes, versions, epochs and audit cursors. Release 0.3 repaired one use at a time: it
[skipped the unproven tail](bugs/bug-uncommitted-tail-confirms-lost-revision.md), [renumbered its versions](bugs/bug-lost-version-matches-surviving-write.md),
[refused rollbacks](bugs/bug-rollback-matches-surviving-version.md) and [delayed a placement's 410](bugs/bug-skipped-placement-is-confirmed-by-version.md).
Both attempts for epochs failed, because the holder of the lost epoch and the holder of the surviving one send the same request.
`lost_epoch_matches_surviving_staging` shows it on real processes: release 0.3 cuts over to a target that the caller never named.

## Options

| Option | Why not |
|---|---|
| A term or a nonce beside the epoch | Existing clients do not send it |
| A fixed block of revisions for each term | A block must outlast a term of months, and 100,000 such blocks exceed 2^53 |
| Hand out revisions only at the commit | The state machine sees no difference between a commit and a recovery's commit |
| **Add a stride for each term, and bound what is uncommitted** | Chosen. The surviving write keeps its number, and the lost one matches nothing |

## The rules, and the model

`stride_model.rs` has three logs, up to four elections, two recoveries, batches, a leader's clock that is ahead, and the upgrade. Its four configurations have
130,895, 539,135, 434,980 and 1,337,402 states, and no violation. Each rule has a counterexample when it is removed:

| Rule | Without it |
|---|---|
| A term's first entry adds a stride | The original bug |
| It adds one for each term, also for those that left no entry in this log | Two logs that have seen different elections meet again |
| It adds nothing for itself | Each election that commits nothing lengthens a tail by one, without a bound |
| An era's first entry counts terms too | Two candidates after a recovery give their first entries one revision |
| Only the terms of the era count | A recovery skips about 5 × 10^11 terms |
| A leader bounds its uncommitted revisions, and counts each item of a batch | A long tail reaches the next stride |
| It proposes nothing until its first entry is committed | It adds its window to an inherited one |
| A term lasts at least 100 ms | See below |
| A revision inside a stride gets 410 | A third leader can commit the first one's entry, which the second one's disk has passed over |
| A skip covers every era since the last verification or write | See below |
| A recovery trusts a tail only after `ConfirmStrides` | The entry that raised the level is in the tail, and the lost leader made no stride |

## The size of a stride

A skip goes to half of the history's age in microseconds, and a restore to the wall clock. Both are right only while a history takes under 500,000 revisions per second.
The first proposal, 65,536 for each term, allows 7.6 elections per second, and a loop of `transfer-leadership` makes many more. The lost revisions would then be beyond
the skip. A constant margin does not help, because a second rollback to the same disks must exceed the first skip. A limit by the wall clock would block writes while
that clock is behind.

So the log's writer saves a new term at most once in 100 ms. Every way to start a term passes there, and elections already tolerate a slow disk. A delay before the
campaign would miss transfers and step-downs. With a stride of 32,768, continual elections take 327,680 revisions per second, and leave 172,000 to writes.
The window of 32,000 holds 3.2 s at 10,000 changes per second. A first history reaches 2^53 after 570 years, and a restored one with the wall clock.

Audit sequences take the same strides, so an entry weighs as much as the records that it can leave. A bulk load leaves one for each tenant, so one with 32,000 tenants and
VMs is refused. A larger stride for sequences would outrun a restore's id.

## What the first design missed

- **A skip is an entry of enormous weight.** If it does not commit, the next leader's skip has another target, and a clock that is ahead makes the two logs overlap. No bound
  prevents that, so this is the invariant's one exception. No write follows an uncommitted skip, and the next skip covers the whole era.
- **A request can outlast a recovery,** and commit between the era's first entry and its skip. The renumbering had hidden that. The log now refuses it with 503.
- **The era's first entry is no longer the previous era's last plus one.** The verification looks up the hosts that this entry awaits, and would have found none.
- **One committed term is the wrong proof of the upgrade.** It can take months to come. A second entry, proposed once the first is applied, takes one tick.
- **A staging's repeat with its own epoch worked only in a skipped range,** which a surviving staging no longer is in. `skipped_staging_forgets_idempotency_key` showed it.
  It now works for any staging from before a recovery.
- **A starting node predicted revisions from positions in its log,** to tell which tokens it had applied. It now counts entries.

Other arithmetic on revisions needed no change: chains and deliveries name their predecessor, lagging ranges are only tested for membership, and backlogs count changes.
`top` showed an election as a burst of writes, and now shows no rate across one.

Session ids seed the hosts' renewal times, so a stride before the simulation's first entry changed every scenario's timing, and two failed: a change behind failed relays
was not acknowledged within its limit of 5.5 s, and a probation ended although its host stalled for 1 s in every 11 s. The simulation and the shared fixture therefore
start without a stride, as before. Both scenarios depend on the phase of the renewals.

## Cost

- 16 bytes of revisions and 16 of sequences for each election, in memory and in each snapshot, until a restore clears the former.
- A second election within 100 ms waits for the rest of that time. A sole voter's first start takes 200 ms longer.
- The history check cannot see uncommitted entries. It already fails if two answers share a revision.

## What remains of release 0.3

A disk from before the confirmation still needs the old recovery, so `released/recovery.rs` and three checks in the API stay until no cluster upgrades from 0.3.
Its epochs can still collide: that log was written without strides. The admission's proof of log tails is gone, so such a recovery skips every write since the last
logged acknowledgement. That is safe, and costs a 410 or a 412. `recovery_during_upgrade` runs it.
