# No alert covered unreachable witnesses, or a lost dedicated set

- **Found by** a tester's reading, a model's, and reproduced by the case `unreachable_witnesses_raise_no_alert`.
- **Symptom.** A host whose datagrams reached no dedicated witness renewed at the store nodes, so a store outage would stop it, and no alert was true. With two of three witnesses down, the leader dropped the set, and `EpochwallWitnessUnhealthy` compared 0 with 0.
- **Cause.** Every witness metric described the witnesses' links to the store, and none the hosts' path to them.
- **Fix.** The gauge `agent_witnesses_unreachable` with `EpochwallWitnessesUnreachable`, and `EpochwallNoDedicatedWitnessSet`. Prometheus has not evaluated the new expressions; the case evaluates the first itself, and only finds the second.
- **Test.** `agent_reports_witnesses_that_do_not_answer_its_renewals`.
- **Cost.** None. A blocked path to the store nodes' witnesses shows only once the host uses it.
