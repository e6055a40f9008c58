# A migration that was aborted after a timeout exited with 6

- **Found by** a model, by reading.
- **Symptom.** `vm migrate --to` aborted a staging that had timed out, and its exit code said that waiting may complete the change.
- **Cause.** The exit code came from the staging's error, whose write was committed. The QEMU driver's rollback did the same; `host evacuate` already exited with 1.
- **Fix.** After a successful abort that error keeps only its message, so the exit code is 1.
- **Tests.** `migration_that_is_aborted_after_a_timeout_has_failed`.
- **Cost.** None.
