# A wall clock step made reconcile trust an outdated host

- **Found by:** the independent tester of the fixes to reconciliation, a model.
- **Symptom:** the healthy host was named instead, and a deleted VM was created again.
- **Cause:** the age of a host's last lease came from its wall clock alone.
- **Fix:** within one boot, the age comes from the lease clock if the two clocks differ by over 200 ppm of it. The lease clock alone would not do: it is not disciplined, and 50 ppm between two hosts uses up the tolerance of a 6 s lease in under 6 hours. `final-views` records the boot id and the time namespace's offset.
- **Test:** `lease_age_ignores_a_wall_clock_step_and_lease_clock_drift`.
- **Cases:** `clock_step_makes_outdated_host_trusted`.
- **Cost:** `final-views` has a new format. A step below 200 ppm of the age, 0.7 s after an hour, passes for drift. Only the wall clock relates two boots, so [a later fix](bug-reconcile-has-no-proof-of-the-stores-end.md) names a host that has rebooted.
