# Reconciliation took a lease for a route to the store

- **Found by:** an independent tester, a model.
- **Symptom:** with zone witnesses, it applied the outdated claims of an isolated zone with exit code 0, which lifted a quarantine. It blocked the hosts of every zone whose witnesses were stopped earlier than another's, and a host on probation.
- **Cause:** the latest lease of any host stood for the end of the history, and a lease until then for having every change. Witnesses renew without a store, so neither holds.
- **Fix:** a relay's pong tells how long ago it heard a serving leader, and each final view keeps the host's last contact. A host is outdated if its contact ended 2 s before one that another host proves, or if its lease ended while any host may still have had a leader. If any host lacks the record, the leases bound the history as before.
- **A race remained.** An independent tester, a model, saw the case fail once in 23 runs, under load. By reading, a pong within 100 ms of the leader's end counted as a contact although no missed change had arrived. After an interruption, a pong now counts only once the leader has served for 2 s more. That this was the failure's cause is not confirmed. The case heals its partition at that moment, so it depends on timing and CI does not run it.
- **Rejected:** comparing leases within each zone, which misses an isolated or fenced one. Taking an update's arrival as proof of the leader: one paused agent would read it late, and make every other host look outdated. Taking any relay's contact for the host's: after a partition heals, the host reaches relays that had the leader all along.
- **Tests:** `host_is_outdated_by_its_contact_with_the_leader_whenever_its_witnesses_stopped`, `only_a_pong_of_a_working_route_proves_a_contact_or_its_end`, `pong_after_an_isolation_is_a_contact_only_if_the_leader_has_outlived_it`.
- **Case:** `reconcile_trusts_host_of_isolated_zone`, `restore_of_zones_blocks_reconciliation`, `restore_blocks_host_on_probation`.
- **Cost:** an extension field in each pong, which a host asks for only on an idle link. An isolation is noticed only if it began more than a ping's interval and timeout, plus 2 s, before the end: 8.5 s. The operator's acceptance covers a shorter one, as it covers hosts that were all cut off together.
