# One tenant's edits stopped a host on which 300 VMs shared 4,000 sets

- **Found by** a developer, a model, by reading, and reproduced within the default quotas.
- **Symptom.** During 20 one-rule edits a second, another tenant's VM dropped its traffic for 11 s of 20.
- **Cause.** An edit of a policy's references rebuilt every gate in one event, which took over a second. The host reported no receipt meanwhile, went on probation, and could not renew that lease.
- **Fix.** One event rebuilds open gates with 8,192 dependencies in all. The others take turns, and are reported as lagging. If a floor would end the lease first, they close until their turn.
  That also covers edits of the VMs and whole states. A migrating VM never waits.
- **Tests.** `sizes::many_vms`. Case: `reference_edits_of_many_vms_expire_host_lease`.
- **Cost.** Later changes of that host still wait for the round of rebuilds.
- **Open.** Gates that open together, as after a restart, and VMs that get their first sets in one bulk edit, still take one event.
