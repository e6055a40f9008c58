# A release succeeded after the abort

**Found by** the independent lease tester, a model.

**Symptom.** `local release` of an aborted epoch returned 200 while the source forwarded.

**Cause.** Any earlier release of that epoch made the call a repeat.

**Fix.** A repeat succeeds only while the view has an unrevoked grant of that epoch.

**Test.** `repeated_release_succeeds_only_until_the_abort`. Case: `release_succeeds_after_abort`.

**Cost.** None.
