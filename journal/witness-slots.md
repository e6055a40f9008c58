# Witness slots

## Problem

In release 0.3 a log entry could give lease authority to any witness that appeared. A recovery from disk images of before that entry could not know the
witnesses, so it fenced without them, and a host that was cut off with them kept forwarding after `200 enforced`
([the first fix](bugs/bug-005-forgotten-witness-set.md), [the second](bugs/bug-total-rollback-forgets-witness-set.md)). Both fixes left evidence elsewhere: an announcement on every
voter, then on a majority of every earlier list of hosts. `rollback_of_voters_and_hosts_forgets_witness_set` rolls that evidence back too. The fixes also cost availability:
no set while a voter or half of the hosts were down, and no recovery without half of the hosts.

Two known issues had a related cause. A member was an id with an address, so a witness at a new address could not answer for its old one.

## Why no fix exists without slots

Take an image of every voter and every host that returns, from a cluster without witnesses. In run 1, the site then loses power, and one host stays dead. In run 2, three
witnesses join first, and are cut off with that host; then the site returns to the images. The nodes that the store reaches are identical in both. A store that serves
by itself in run 1 is wrong in run 2. So either run 1 needs an operator, or run 2 must be impossible: the image must already name the witnesses, or rule them out.

## The design

**Invariant.** An image either names every witness that later entries can have installed, or shows that it does not.

| State of the slots in the image | A recovery |
|---|---|
| Fixed | Lists them as a set in the era's first entry, unless a current or replaced set has them. It then needs a majority of that set, like any other |
| Open or pending, which includes every image of 0.3 | Needs an attestation, under an id that belongs to the era |

- **Without `--witness`,** the slots stay open until the cluster has a resource. The leader then adopts the running set, or none. So the 0.3 procedure, and its case drivers,
  work unchanged, and only the images of an empty cluster need an attestation.
- **The upgrade needs no attestation.** An image of 0.3 has no slots, so it is open. The upgraded leader adopts the current set at feature level 4. Below that level it
  leaves the dedicated set alone, because a 0.3 leader that recovers still relies on announcements.
- **Only a change of fixed slots needs the attestation** that older images are destroyed. A lagging voter's disk is such an image, so the change also waits for every voter.
- **A machine is a locked file.** A process that holds its predecessor's lock proves that the predecessor has stopped. So a restart, also at a new address, needs no operator,
  and the successor answers fences for the old address until that set is dropped. The id mixes a random number with the file's inode and creation time, so a copy is another machine.
- **Another machine needs a release,** which names the registration and the era. The leader admits the successor one longest lease later.

## Options

| Option | Verdict |
|---|---|
| Refuse every witness unless `store init` named it | Safe, and breaks every set-up that follows the 0.3 manual. The upgrade needs the open state anyway |
| Keep the slots open for ever without `--witness` | Every power loss of a cluster without witnesses would need an operator |
| An attestation in the upgrade, as the design proposed | Not needed: no 0.3 image claims to know its slots |
| Identify a machine by its advertised name | The counterexample is a DNS update that a cut-off host has not seen. `second_machine_takes_witness_slot` shows it on 0.3 |
| Identify it by its listen address, or by `/etc/machine-id` | `0.0.0.0` and cloned machines are equal, a new address is not, and neither proves that the predecessor has stopped |
| Rewrite a moved member's address inside its set | An agent keeps the targets of a set id that it knows, so it would never use the new address. The leader maps the old address to the successor instead, and installs a new set |
| Let the successor wait out the lease itself | It counts from its own start, which can precede the predecessor's stop by any time, and a witness of 0.3 would not know of the release |
| Fix the slots in one entry | See `SlotsArePendingUntilCommitted` below |
| Delete the search for unlisted sets | Kept for restores. A backup can predate `set-witnesses`, or be restored twice, and the search catches a mistaken attestation |

## The model

`crates/simulation/src/slot_model.rs` replaces the recovery and rollback models. It has five witnesses, three machines for one of them, one image, a lagging voter, and late
retries. No host holds evidence. It finds no violation, and each removed rule has a counterexample:

| Removed rule | Counterexample |
|---|---|
| `OnlySlotsFormASet` | Other witnesses form a set after the image |
| `RecoveryFencesSlotsWithoutASet` | The image is from before the slots' set was installed, or from while it was withdrawn |
| `RecoveryWithOpenSlotsNeedsAttestation` | Run 2 above |
| `SlotsArePendingUntilCommitted` | A deposed leader's disk ends with an uncommitted entry that fixes the slots, and its successor installed other witnesses |
| `ChangeNeedsImagesDestroyed`, `ChangeWaitsForEveryVoter` | An image, or a lagging disk, has the earlier slots |
| `OtherMachineNeedsRelease` | The leader fences at the new machine and C, while the host renews at the old one and B |
| `SuccessorWaitsOneLease` | The old machine's last approval and B's still form a lease |
| `RecoveryAdmitsNoUnknownMachine` | The image has no registration of A, lost entries registered one machine, and another answers the recovery |
| `ReleaseHoldsForOneEra`, `ReleaseNamesItsEra` | A release in the image, or its late retry, admits a third machine while the second is cut off |
| `AttestationHoldsForOneEra`, `AttestationNamesItsEra` | A second recovery discounts witnesses that have returned since the first |
| `ReleasedMachineStaysStopped` | The old machine starts again, and an image takes it for the slot's. This is why the attestation says "for good" |

The first versions of the model had two counterexamples of their own making: a stopped machine answered a fence, and a restart on the same machine did not wait out its predecessor.

The random simulation changes slots, moves witnesses to other machines, and starts half of its clusters with open slots. `mutations/witness-slots.toml` has the rules of the code.

## What an independent test found

| Defect | Cause | Fix |
|---|---|---|
| `200 enforced` while a cut-off host forwarded (`second_machine_takes_witness_slot --changed-address`) | `set-witnesses` with a new address forgot the slot's machine. The second machine registered there, took the old name as "the same machine", and answered fences for the old set. The model has no addresses that change | Only a release changes a slot's machine |
| A recovery admitted an unknown machine | An earlier era's release of a vacant slot left an occupant without a machine, which passed for a witness of 0.3 | The check depends on the registration alone |
| A rolling restart left no dedicated witness, and a store outage then stopped traffic (`restarted_witness_loses_its_slot`) | A witness that could not lock its file, also for a missing directory, only warned and took a random machine id | It creates the directory, and otherwise exits. A store node still only warns |

## Zone witnesses

A slot has an optional `zone`, on which [zone witnesses](zone-witnesses.md) build.

## What remains

[Other lineages](other-lineages.md) closes three gaps that this design left: the initial directory, a second lineage, and an uncommitted registration.

- **A cluster without `--witness` that loses power before its first write** needs an attestation. Three cases did that, so their driver now passes `--witnesses 0`.
- **A block-level clone** has the same machine id. Voters keep the assumption of one process for each id and address, and still depend on `--stores`.
- No spare replaces a dead witness, and a recovery needs a majority of the slots even if their set had been withdrawn.
