# Witnesses and idle store nodes stopped renewing

**Found by** the independent tester of leads and the second operator tester, models.

**Symptom.** After the voters were replaced, the witnesses' certificates expired. So did that of a store node that waited to be added.

**Cause.** A witness asked only its configured store nodes, and a store node only the Raft members.

**Fix.** Both ask the configured and the learned addresses. A witness has no disk, so after a restart it still needs one current address in `stores`.

**Tests.** `witness_reports_its_certificate_to_a_leader_that_it_learned_of`.

**Cases.** `witness_stops_renewing_after_voter_replacement`, `spare_store_certificate_expires`.

**Cost.** None.
