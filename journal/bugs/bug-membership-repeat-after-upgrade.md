# A repeated change of the voters got 200 and was never made

**Found by** the independent tester of the write fixes, a model.

**Symptom.** An addition failed below feature level 3. Its repeat after the upgrade got 200.

**Cause.** The fix of bug 16 takes the request's own key for its result, and release 0.2 stores that key before the change.

**Fix.** The key counts as a result only beside the key of its start. Otherwise the answer is 409 with the state `unknown`. Below level 3, a plain refusal of such a change also has that state.

**Tests.** `scripts/check_rolling_upgrade.py`.

**Cases.** `membership_repeat_after_upgrade_is_skipped`.

**Cost.** Such a repeat needs a new key.
