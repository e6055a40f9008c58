# The answer to a write of only `source_revision` was no valid `if_spec_version`

- **Found by** an independent tester, a model.
- **Symptom.** The next write got a final 412, although nothing else had written the VM.
- **Cause.** That write has its own revision, for the audit trail, and makes no `spec_version`.
- **Fix.** From feature level 5, the condition also accepts the revision of the VM's source record, if no later write has changed the specification.
- **Rejected.** Advancing `spec_version` would wake the VM's host for nothing.
- **Tests.** `answer_to_a_write_of_only_the_source_revision_is_a_valid_spec_version`.
- **Cases.** `source_revision_answer_is_no_spec_version`.
- **Cost.** One lookup after a mismatch.
