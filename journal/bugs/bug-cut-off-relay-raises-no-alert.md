# A relay without a leader raised no alert

- **Found by** the independent tester of the operator's tools, a model. Release 0.2 has it too.
- **Symptom.** Every dedicated relay was cut off from the store, and no alert was true.
- **Cause.** No rule used a relay's metric.
- **Fix.** The alert `EpochwallRelayWithoutLeader`.
- **Test.** The case `cut_off_relay_raises_no_alert`.
- **Cost.** None.
