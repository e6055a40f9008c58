# `--revert-after` started no timer after a recovery or a restore

- **Found by:** an independent tester, a model.
- **Symptom:** setting the unconfirmed list again with a timeout exited with 0, and the list stayed for good.
- **Cause:** the write counted as a repeat, which must not prolong a timer, although that timer was suspended.
- **Fix:** from level 5 such a write restarts the timer from its own commit. The API answers 409 whenever the list of a timed write has a suspended revert, as below that level. A repeat with a shorter timeout than the running one was ignored too, and is now refused.
- **Rejected:** always refusing. The operator would have to return to the previous list and start the canary again.
- **Tests:** `repeated_write_with_a_timeout_restarts_a_suspended_revert_from_level_5`, `repeated_write_with_a_shorter_timeout_is_refused`.
- **Case:** `revert_timer_is_ignored_after_recovery`, also with `--restore`.
- **Cost:** one extension field.
