# The late repeat of a confirmed placement gets 409

**Found by** the independent tester of the repairs, a model.

**Symptom.** After the VM had moved on, the repeat of a placement that had returned 200 said that its epoch was revoked before its host was ready. Release 0.2 does the same.

**Cause.** The answer is derived from the VM's present grants, and the store does not record that a gate once opened.

**Fix.** Open. A bounded record of each placement's outcome would fix it, with the remainders of bugs 32 and 108.

**Tests.** The case, as an expected failure.

**Cases.** `late_repeat_of_placement_is_refused`.

**Cost.** None yet.
