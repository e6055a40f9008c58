# The repeat of a write that 0.2 committed was refused as final

**Found by** the independent tester of the write fixes, a model.

**Symptom.** A request that only 0.3 rejects got 400 with `is_final`, although its first attempt had taken effect.

**Cause.** The fix of bug 13 called every input error final without looking up the key.

**Fix.** The key is looked up first, and below feature level 3 no keyed refusal is final.

**Tests.** `scripts/check_rolling_upgrade.py`.

**Cases.** `final_refusal_of_write_from_before_upgrade`.

**Cost.** The body of a refused keyed write is hashed.
