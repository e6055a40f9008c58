# `policy import` exited with 6 without having sent its later writes

**Found by** the independent tester of clients, a model.

**Symptom.** After a timeout the command named a revision to wait for. That wait succeeded, and a rule that the file removed from a later policy kept forwarding.

**Cause.** The error of one write became the whole command's, and its exit code says that waiting completes the change.

**Fix.** A command that skips a write after an unconfirmed one exits with 1, and says what is left: `policy import`, and `vm create --host`.

**Tests.** `import_that_skips_a_write_after_a_timeout_does_not_exit_as_unconfirmed`.

**Cases.** `import_timeout_skips_later_policies`.

**Cost.** A script that handles exit code 6 of these commands now sees 1 where waiting would not have sufficed.
