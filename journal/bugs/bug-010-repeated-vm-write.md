# A repeated VM write was `enforced` while a host admitted the VM as a member

- **Found by** the independent API tester, a model.
- **Symptom.** A VM left a group while a host that admits the group was cut off. After any other write of that VM, a repeat of the
  first got 200 in 5 ms.
- **Cause.** A no-op waits for the VM's `spec_version`, and that later write waited only for the VM's own host.
- **Fix.** At level 3, each write of a specification records `Detachment::Vm`, and has the previous unacknowledged one as a
  prerequisite. That covers `PUT`, `PATCH`, bulk loads, deletions and joining a group. Placements take no such prerequisite, or a
  cut-off peer would delay migrations.
- **Tests.** `repeated_vm_write_waits_for_a_host_that_admits_its_group`; the simulation's oracle now passes a VM's obligations on
  to its next write. Case: `repeated_vm_write_skips_group_removal`.
- **Cost.** A write of a VM can wait up to a lease for its previous write, including a bulk load that waits for another VM's host.
  An unacknowledged change holds the id of each VM that it wrote.
