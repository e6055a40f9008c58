# A cutover commits to a target that was stopped before the staging

**Found by** an independent tester of the migration fixes, a model.

**Symptom.** The staging timed out, the caller cut over all the same, and no host forwarded the VM. The abort then got 409.

**Cause.** The wait for a stopped target applies only if the rules have changed since the staging, which assumes that the target saw the staging.

**Fix.** A stopped target is exempt only if the staging's recorded outcome is `Ready`.

**Tests.** `target_without_a_session_lags_unless_it_has_confirmed_the_staging`, and the case `cutover_to_target_stopped_before_staging`.

**Cost.** No outcome is recorded for a staging from before feature level 3 or a restore, so its cutover waits for a stopped target too.
