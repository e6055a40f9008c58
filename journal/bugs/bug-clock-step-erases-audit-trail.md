# A step of the leader's wall clock erased every audit trail

- **Found by** an independent tester, a model.
- **Symptom.** With the clock 366 days ahead for seconds, each write deleted two records of any tenant.
- **Cause.** A record's age was the difference of two wall times.
- **Fix.** From feature level 5, records age by the request clock, which adds up the leaders' monotonic clocks. The log keeps the last sequence of each of its days.
- **Tests.** `step_of_the_wall_clock_expires_no_record`.
- **Cases.** `clock_step_erases_audit_trail`.
- **Cost.** At most 367 pairs in the snapshot. A record can stay a day longer, plus the time without a leader; those from before the upgrade count from then. The trails' sizes are bounded as before.
