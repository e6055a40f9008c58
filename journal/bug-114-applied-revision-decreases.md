# A host's `applied_revision` went backwards

- **Found by** the independent fencing tester, a model.
- **Symptom.** Sequential reads decreased whenever a change was on its way to the host, and were 0 after an election.
- **Cause.** It was the log's revision for a current host, and that of its last effect otherwise.
- **Fix.** It is the revision before the first effect that the host lacks, and null while the leader does not know that.
- **Tests.** `applied_revision_does_not_decrease_while_a_change_is_on_its_way`.
- **Cases.** `host_applied_revision_decreases`.
- **Cost.** The field can be null.
