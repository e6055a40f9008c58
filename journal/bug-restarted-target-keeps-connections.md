# An abort lost the connections of a target that had restarted

- **Found by** the independent tester of the migration and takeover fixes, a model, by reading.
- **Symptom.** Connections that opened on the target after the release were lost if its agent restarted before an abort. Separately, a flow with an uncertain origin stayed so for life if the late table never came.
- **Cause.** The new session had no right to forward, so it sent no handoff, and it awaited its source's table again. Nothing ran when a delivery deadline passed.
- **Fix.** A new session takes the awaited hosts from the table's label. A revoked target whose table is complete hands it to the pending host, if no third host holds a grant. A table is labeled complete at its deadline. The connections are still lost if the target's agent is down at the abort.
- **Test.** Simulation: `target_that_restarts_between_the_release_and_an_abort_hands_its_connections_back`, `table_is_labeled_complete_once_no_late_handoff_is_admitted`.
- **Case.** None.
- **Cost.** None.
