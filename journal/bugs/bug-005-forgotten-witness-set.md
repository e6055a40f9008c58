# A witness set that only lost entries knew kept a host forwarding

- **Found by** reading, and shown on real processes by the independent tester of known issues, a model.
- **Symptom.** Witnesses joined while one voter was down, and were cut off with a host. The other two voters lost their disks. A revocation got `200 enforced`, and the host kept forwarding.
- **Cause.** A fence covers only the sets in the log, and a majority sufficed to install one.
- **Model.** `crates/simulation/src/recovery_model.rs` compares the rules:

  | Rule | Result |
  |---|---|
  | Wait for every host of the log | Unsafe with one surviving disk, if the host joined in the lost entries too. One dead host also blocks every recovery |
  | Every voter stores an announcement before the installation | Safe if one voter keeps its disk. Chosen |
  | Half of the hosts must return | Safe without any disk if most hosts learned of the set, since one of them then proves the loss. Chosen too |
  | Any rule that recovers from a power loss by itself | Unsafe once all three disks are rolled back and no returning host knows of a lost entry: the store then sees exactly a power loss |

- **Fix.** `AnnounceSet`, at feature level 3, and the wait for half of the hosts. Only an attestation at every power loss would close the last row.
- **Tried and failed.** The announcement first had the id of the set that followed it, which inherited its retirement timer. `fence_outlasts_the_last_lease_of_a_replaced_set` showed the violation of P5.
- **Tests.** `recoveries` and `recovery_model` in the simulation.
- **Case.** `disk_loss_forgets_witness_set`, also with `--old-disks` and `--all-old-disks`.
- **Later.** [A second fix](bug-total-rollback-forgets-witness-set.md) makes sure that most hosts have learned of the set.
- **Cost.** No dedicated witness is added or replaced while a voter is down. A recovery needs an operator if more than half of the hosts stay away.
