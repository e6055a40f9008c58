# A reload stopped the host while the successor judged one VM's cached flows

**Found by** an independent tester, a model.

**Symptom.** With 50,000 cached flows and 8,000 rules that name sets, every VM stopped for over 6 s, and the lease expired.

**Cause.** The successor judged every slot after the commit point, before it resumed a port or renewed the lease.

**Fix.** The review is deferred like that of a large change, and the ports resume first. If the predecessor enforced all that it had received, the slots already follow the successor's rules,
and are judged between later events. Otherwise, and after a predecessor of 0.4, they get 50 ms before the first renewal, and the rest go to the workers until they are judged.

**Rejected.** Suspending the slots in every takeover: flows that are faster than a worker would lose frames. Judging before the commit point: one tenant could then prevent every upgrade.

**Tests.** `an_inherited_cache_forwards_until_its_deferred_review`; the case `reload_with_cached_flows_stops_host`.

**Cost.** One extension field of the snapshot. In the second case above, flows beyond the 50 ms run at the workers' speed for a moment.
