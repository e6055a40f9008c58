# An abort lost the connections of a target that had restarted

- **Found by** the independent tester of the migration and takeover fixes, a model, by reading.
- **Symptom.** Connections that opened on the target after the release were lost if its agent restarted before an abort.
- **Cause.** The new session had no right to forward, so it sent no handoff, and it awaited its source's table again.
- **Fix.** A new session takes the awaited hosts from the table's label. A revoked target whose table is complete hands it to the pending host, if no third host holds a grant. The connections are still lost if the target's agent is down at the abort.
- **Test.** Simulation: `target_that_restarts_between_the_release_and_an_abort_hands_its_connections_back`.
- **Case.** None.
- **Cost.** None.
