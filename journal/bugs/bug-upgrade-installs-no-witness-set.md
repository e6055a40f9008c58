# The upgrade from 0.1 installed no dedicated set until most hosts were upgraded

- **Found by** an independent tester of the recovery fixes, a model.
- **Symptom.** After step 4 the set was only announced. An upgraded host dropped all traffic one lease into a store outage, although three witnesses ran.
- **Cause.** A regression of the [wait for hosts](bug-total-rollback-forgets-witness-set.md): an agent of 0.1 can receive no announcement. The upgrade checks compared the kinds of the sets, so they took the announcement for a set.
- **Fix.** No host is awaited while the relays' set of 0.1 is listed and not fenced. The checks and the manual require the state `current`.
- **Tests.** `no_host_is_awaited_during_the_upgrade_from_the_first_release`, and `scripts/check_upgrade.py`. Case: `upgrade_from_first_release_installs_no_witness_set`.
- **Cost.** As before that wait, a rollback of every voter to a disk from before the end of this upgrade can forget the set: an agent of 0.1 holds no proof. A cluster without relays of 0.1 still gets its set only once most hosts are upgraded.
