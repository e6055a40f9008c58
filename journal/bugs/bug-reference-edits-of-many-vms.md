# One tenant's edits stopped a host on which 300 VMs shared 4,000 sets

- **Found by** a developer, a model, by reading, and reproduced within the default quotas.
- **Symptom.** During 20 one-rule edits a second, another tenant's VM dropped its traffic for 11 s of 20.
- **Cause.** An edit of a policy's references rebuilt every gate in one event, which took over a second. The host reported no receipt meanwhile, went on probation, and could not renew that lease.
- **Fix.** One event builds gates with 8,192 dependencies in all. The others take turns, and are reported as lagging. If a floor would end the lease first, they close until their turn.
  That also covers edits of the VMs and whole states. A migration or a takeover never waits.
- **What failed first.** The simulation, with every VM made to wait, broke P1 in one seed of 4,000: a VM's version advanced before its gate, and then it waited for its turn.
  Now only the code that changes the gate advances it. And while closed gates did not wait, 1,000 VMs still stopped the host.
- **Tests.** `sizes::many_vms`. Case: `reference_edits_expire_host_lease --vms 300 --sets 4000 --rate 20`.
- **Cost.** Later changes of that host still wait for the round of rebuilds.
- **Open.** VMs that arrive or get their first sets in one effect still have their lists resolved in one event.
