# `vm migrate` resumed a guest that its owner had paused

**Found by** reading, by a model.

**Symptom.** After `stop` on another monitor during the copy, the guest ran on the target.

**Cause.** After the copy, both QEMU processes have the same states whether or not the guest was paused.

**Fix.** The driver remembers the source's run state during the copy; each QMP event makes it read that again. It then resumes neither the target nor, in a rollback, the source, and reports `is_paused`.

**Left.** The driver keeps no state, so a run that starts after the copy still resumes the guest, as does one that misses a pause in the copy's last milliseconds.

**Test.** `guest_that_its_owner_paused_during_the_copy_stays_paused`. **Case.** `migration_resumes_paused_guest`. **Cost.** None.
