# One tenant's edits on a target made the source refuse another tenant's release

- **Found by** an independent tester of the fixes, a model. It is a regression of [the deferral of staged VMs](bug-edits-of-staged-vms-expire-lease.md).
- **Symptom.** A tenant edited a policy with 4,000 sets and 1,000 VMs on the target. For another tenant's staged VMs, whose set kept changing, 8 to 10 of 12 releases got 409 after 500 ms.
- **Cause.** All deferred VMs of a host shared one queue. A staged VM waited for a whole round, so its version stayed behind the source's for as long as the edits lasted.
- **Fix.** Each event has a separate turn for the VMs that migrate to the host, and that turn rotates by tenant. The other VMs keep their single queue: the host's report waits for the last of them, and a rotation by tenant could multiply that wait.
- **Tests.** `incoming_vm_does_not_wait_for_running_vms`, `incoming_vm_waits_one_turn_for_the_incoming_vms_of_another_tenant`. Case: `busy_target_refuses_release`, where all 12 releases now take at most 33 ms.
  6,000 random seeds passed with every VM deferred, one VM in a turn and a queue for each incoming VM: 3,000 each with a turn in every event and in every 4th.
  With a turn in every 8th or 16th event, 10 of about 530 seeds exceeded the simulator's limit of 100 timer events at one instant. The one that was traced had over 12 VMs to build, and all ten pass with every 4th.
- **Cost.** An event can build two turns of 8,192 dependencies in place of one.
- **Later.** A VM still waited for the incoming VMs of its own tenant. With [shared policies](../../journal/shared-policies.md), a staged VM's new version no longer costs work for each set:
  `incoming_vm_does_not_wait_for_the_incoming_vms_that_share_its_policy`.
- **Later still.** That change had also rewritten the expected failure so that it edited no other VM's policy. With those edits the VM waited for 10 events, as before. Now a VM whose policies are built joins
  the turn that built them (`incoming_vm_waits_one_turn_for_the_incoming_vms_of_its_own_tenant`). For one with a large policy of its own, the source announces a release that waits, and each tenant has a
  second queue for those VMs (`incoming_vm_whose_release_waits_precedes_the_incoming_vms_of_its_own_tenant`). Building such a VM at once was rejected: a tenant could then make one event arbitrarily long.
