# A dry run of a fleet policy said "affects 0 VMs"

- **Found by** the independent tester of the clients and tutorials, a model.
- **Symptom.** The change then stopped the traffic of every VM.
- **Cause.** `vm_count` counted attachments only.
- **Fix.** For a fleet policy, `vm_count` is the number of all VMs, in the policy and in the list.
- **Tests.** `fleet_policy_affects_every_vm`. Case: `fleet_policy_dry_run_reports_no_vms`.
- **Cost.** None.
