# A host's `applied_revision` went backwards

- **Found by** the independent fencing tester, a model.
- **Symptom.** Sequential reads decreased whenever a change was on its way to the host, and were 0 after an election.
- **Cause.** It was the log's revision for a current host, and that of its last effect otherwise.
- **Fix.** It is the revision before the first effect that the host lacks, and null while the leader does not know that.
- **Tests.** `applied_revision_does_not_decrease_while_a_change_is_on_its_way`.
- **Cases.** `host_applied_revision_decreases`.
- **Cost.** The field can be null.

## While a host lags, and after an election

- **Found by** the independent tester of the core, a model.
- **Cause.** A lagging host was given the revision of its previous effect. A new leader answered from the older report that a second relay had kept.
- **Fix.** A lagging host also gets the revision before its first missing effect. A revision from before the leader's election is given as null.
- **Tests.** `applied_revision_does_not_decrease_while_a_host_lags_or_after_an_election`.
- **Cases.** `applied_revision_decreases_while_lagging`, also with `--transfers`.
