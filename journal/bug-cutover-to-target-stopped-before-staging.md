# A cutover commits to a target that was stopped before the staging

**Found by** an independent tester of the migration fixes, a model.

**Symptom.** The staging timed out, the caller cut over all the same, and no host forwarded the VM. The abort then got 409.

**Cause.** The wait for a stopped target applies only if the rules have changed since the staging, which assumes that the target saw the staging.

**Not fixed, and not attempted.** Exempt only a target that had confirmed the staging.

**Test.** The case `cutover_to_target_stopped_before_staging`, as an expected failure.
