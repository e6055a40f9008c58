# Other lineages

A reading of the [witness slots](witness-slots.md) and of [restores](restores-fail-closed.md) left five suspicions without a test. All were real, and the extended model found two more.
Each has a test that failed before its fix, or a mutation that removes the fix.

## The directory as `store init` left it

Its first election was served without a verification. An image of it therefore acknowledged changes at once, under the old cluster's token, while a cut-off host forwarded.

**No rule can serve a first start and refuse the image.** In run A, the machine reboots between `store init` and the first start. In run B, the cluster runs, a host is cut off with the witnesses, and the
site returns to the image. The disks and every node that the store reaches are equal. So run A must wait too.

| Option | Verdict |
|---|---|
| Treat a start without the proof in `/dev/shm` as a recovery | It needs an attestation with open slots, and a release of every slot with fixed ones, so it saves no operator's step. The state machine must also learn of the missing proof |
| Tell it by the term: a proven start stays in era 0 | A voter that decides just after the first entry would start an era, and suspend a new cluster |
| Tell it by rewriting the snapshot | A voter that alone returns to the image applies the others' log to another state |
| A flag that confirms the first start | It stays in a unit file, and then confirms every image |
| **Elect no leader without the proof, or a file that the node deletes** | Chosen. The file works across reboots and containers, and needs no restart. It covers a restore's directory too |

The proof used to be consumed when the process started. A restart while the other voters are still down would then need the file, so it is now consumed before the first vote.
The leader still believes unlisted hosts for 30 s, which catches some mistaken confirmations. The three cases that test that belief now put the file into their image; their assertions are unchanged.

## A second lineage

`slot_model.rs` had one image, which a recovery could only return to. `SwapWithImage` keeps the disks that the recovery gives up as the next image, which adds no dimension to the state.
Two further steps put a confirmation of the slots, or a registration, into a deposed leader's uncommitted tail.

| New rule | Counterexample without it |
|---|---|
| `OpenSlotsAttestationNeedsImagesDestroyed` | Lost entries fixed slots. The recovery from open slots installs other witnesses, and the lost disks return. So that attestation now needs `--confirm-images-destroyed`, like `set-witnesses` |
| `RecoveryWithFormerSetNeedsAttestation` | The image has the new slots and still the old set. Its recovery uses that set again, and disks from after the set's retirement do not fence it. Nobody had suspected this |
| `SlotVacantInRecoveryNeedsRelease` | Lost entries registered one machine. After the recovery another takes the vacant slot, and the lost disks count the first one's answers. Nobody had suspected this |
| `MachineIsProvisionalUntilCommitted` | An uncommitted entry registers one machine, and the next leader admits another. A second entry, `ConfirmMachines`, now proves the commit; a recovery without it discards the registration |
| `ChangeOfPendingSlotsWaitsForEveryVoter` | A deposed leader's tail confirms the adopted slots, and the next leader changes them without waiting for that voter. Every change now waits |

The attestation is the only fix for the first two: the returning disks cannot name witnesses that another lineage chose later, by the argument of [witness slots](witness-slots.md#why-no-fix-exists-without-slots).
The alternative, no dedicated set after such a recovery until `set-witnesses`, asks for the same statement later and loses the tolerance of a store outage meanwhile.

A wrong guess: an image that needs an attestation of its own seemed harmless, so the model first kept it. But its recovery registers the old machine again before anyone attests, and that machine then answers for the slot.

The cost is one log entry for each new machine, an attestation after a power loss between `set-witnesses` and the old set's end, and a `replace-witness` for a witness that first starts after a recovery.
Two scenarios that recover in the middle of a change of slots now make that attestation.

The new entry shifted the simulation's phases, and `host_that_loses_every_relay_delays_changes_by_one_lease_in_all` failed with 2.77 s against its limit of 2.5 s. The slots play no part in that.
A host that hears its relays but cannot send renewed just before its first floor, and got a full lease. It met the next floor by closing its gates, and the leader forgot it. A third change then waited
200 ms until the leader had learned its claim again, 200 ms for the floor, and 500 ms for the provisional lease. The leader now remembers a host whose reports have not reached its floor, and raises the next one at once.
That first version dropped all traffic of a distant host beside a near witness (`distant_host_with_near_witness_loses_lease`), whose reports always trail its claims. The rule now also needs a quarter of a lease without a newer report.
Letting the set's installation confirm the machines, to save the entry, was tried first and changed nothing: the witnesses register before any installation is planned.

## Void commands

The API checked a `Release` or a `Change`, and the log checked again and silently did nothing. The 200 was wrong in both cases. A witness that registered in between kept its slot, so the operator's successor stayed refused.
A store that stopped or recovered in between kept its slots, and the operator might then stop their witnesses. The log now refuses both, with the API's codes.

## A lost revocation of a token

A suspended store served `/v1/cluster` and `/v1/hosts` to every token of the surviving log. That included writes, and lasted for good after a host had proved the loss.

**Part of this has no fix.** In run A, the stores lose power with intact disks, and one host stays cut off. In run B, the disks roll back past a revocation that only that host has. The store's inputs are equal,
and run A must serve the token after one lease. In both runs the operator needs the status before that, to learn which voter or witness is missing. A proof is only a position, so it does not name the token either.

| Option | Verdict |
|---|---|
| Suspend every token at a recovery, and write a new one to the leader's disk | Every power loss needs an operator |
| Keep the revoked digests on the witnesses, or beside the certificates | Lost in the same rollback, and nothing shows that the list is complete |
| Refuse the status of a stopped store | Programs that follow the manual of 0.3 read `suspension` there |
| **Serve only the status for one maximum lease, and after a proof** | Chosen at first. The token then gets the rest no sooner than a recovery without any evidence would give it everything |

That left the status and the metrics readable: a stopped store gave them to a revoked token for good, with live host names, and each 503 named the node with the proof. They are now refused too.

| Option | Verdict |
|---|---|
| A status with only `leader` and `suspension` | The other fields would be absent or false, so the programs of 0.3 need a change anyway, and the token still gets a 200 |
| Publish the diagnosis on `/readyz` | The token then adds nothing, but every tenant learns the nodes' ids |
| **One 503 with a constant text on every route; the details only in the leader's log** | Chosen. The text names the next command, and whoever runs that has the machine. A test sends every operation of the OpenAPI document |

One answer remains: the status of a node without a leader, which an operator needs after a power loss to learn which voter is missing. That node has the same inputs with an intact disk and with an old one, so it
cannot refuse only the revoked token. It shows the state of its own log, which that token could read while it was valid, and the awaited voters. It refuses once that log shows a recovery or a stop.

`/healthz` gave the number of relays to whoever sent the header with which a leader compares its successors. The header now holds a digest under the cluster's secret.
During an upgrade, a leader of 0.3 whose API nobody reaches hands over only to another node of 0.3.

## A voter without its renewal

A voter whose original certificate had expired asked the leader for a renewal. The election after a restore or a power loss needs that voter, so it exited every 10 s until its certificate was rotated.
A store node's key file has the issuer, so it now signs its own renewal if no leader has answered in those 10 s. That gives the file's holder nothing new, and a revoked serial stays refused. A leader's refusal is still final.
