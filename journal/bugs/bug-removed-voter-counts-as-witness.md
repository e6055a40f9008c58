# A removed voter counted as a third dedicated witness

**Found by** the independent tester of the lease fixes, a model.

**Symptom.** After a voter's removal, a cluster's only two witnesses formed a set that every fence needed, so one dead witness blocked the changes of a dead host.

**Cause.** The fix that lets two of three witnesses form a set counted every registration that was not a voter's. Registrations have no kind, and are never removed.

**Fix.** From feature level 3, the state records that a dedicated set has been in use. Only then do two witnesses form one.

**Tests.** `two_witnesses_form_no_set_after_a_voter_is_removed`.

**Cases.** `removed_voter_counts_as_third_witness`.

**Cost.** One snapshot record.
