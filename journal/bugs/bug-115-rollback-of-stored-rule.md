# `policy rollback` refused a version that release 0.1 stored

- **Found by** the independent tester of rules and files, a model.
- **Symptom.** The version held an IPv6 rule for protocol 51. The command exited with 4, and restored nothing.
- **Cause.** The CLI sent the old rules as a `PUT` or `PATCH`, which is validated as new input.
- **Fix.** Both `rollback` commands call `POST …/rollback`, with the version that the printed difference is based on as their
  condition.
- **Tests.** `repeated_rollback_does_not_restore_the_mistake` checks the request in the audit trail. Case:
  `rollback_refuses_stored_extension_rule`.
- **Cost.** A small rollback takes the three or more entries of an upload instead of one.
