# A cut-off follower raised no alert

- **Found by** a tester's lead (a model); reproduced by the developer of the operator's tools, a model.
- **Symptom.** It answered scrapes and stayed admitted, so the store tolerated one failure fewer unnoticed.
- **Cause.** No example alert used `raft_has_leader`.
- **Fix.** `EpochwallVoterWithoutLeader` fires after 2 minutes.
- **Tests.** Case: `cut_off_follower_raises_no_alert`, which evaluates the alerts file.
- **Cost.** It also fires during an outage of the store, and on a node that waits to be added.
