# A recovered store ended leases that running witnesses were renewing

- **Found by** the independent tester of the core, a model.
- **Symptom.** The store returned from a power loss, but did not yet reach the dedicated witnesses. One lease later, every host dropped all traffic.
- **Cause.** Hosts entered the new era at once, and a witness renews no position of an era that it lacks.
- **Fix.** The leader holds whole states back, and counts no host as late, until a majority of the dedicated set has the era.
- **Test.** `hosts_keep_their_leases_at_witnesses_that_a_recovered_store_cannot_reach`.
- **Case.** `new_era_voids_renewals_at_running_witnesses`.
- **Cost.** None: the store is suspended for that time anyway.
