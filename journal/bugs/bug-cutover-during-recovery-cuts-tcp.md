# A cutover during the recovery of its source cuts TCP connections

**Found by** an independent tester, a model.

**Symptom.** The cutover came before the target's revoked grant was retired. The source sent no table, the target's copy was outdated, and an unrelated edit cut its connections.

**Cause.** The recovered source awaited the revoked target's table, so it did not hand on its own.

**Fix.** A table that has not been released descends from the last open gate. It awaits no peer and ignores their copies, so its host hands it on.

**Rejected.** A special case for a predecessor that is also the successor.

**Tests.** `source_that_is_cut_over_during_its_recovery_hands_its_table_on`. Case: `cutover_during_source_recovery_cuts_tcp`.

**Cost.** None.
