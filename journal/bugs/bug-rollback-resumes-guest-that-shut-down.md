# A rollback resumed a guest that had shut down

- **Found by** the independent clients tester, a model.
- **Symptom.** A guest reached the run state `shutdown` during the copy. The driver rolled back, and sent `cont`.
- **Cause.** The rollback after a disk error, new in 0.3, applied to every run state. The source's `postmigrate` hides the earlier one.
- **Fix.** `shutdown`, `guest-panicked`, `watchdog` and `internal-error`, on the copying source or on the target, are recorded in the source's tag like an owner's pause.
- **Tests.** `rollback_does_not_resume_a_guest_that_has_halted`.
- **Case.** `rollback_resumes_guest_that_shut_down`.
- **Cost.** The source reports `postmigrate`, as in 0.2.
