# Reconciliation omitted a cut-off host that had joined after the backup

- **Found by:** an independent tester, a model.
- **Symptom:** the command exited with 0. Once the host returned, its VM had no traffic, and nothing asked for another run.
- **Cause:** only the restored log's hosts were asked, and a later joining had no effect on the review.
- **Fix:** each relay remembers the history of every host's last report, and names the hosts of earlier histories to each new leader. A host also names its own last session when it asks for a new one. The plan lists those that the log lacks as unreported. When such a host gets its session, the leader first logs `ReopenRestoreReview`, so `cluster status` and the alert ask for a run and a new acceptance. The command also exits with 1 if hosts have joined since its plan.
- **Rejected:** telling every host of each joining, which costs an effect for each host.
- **Tests:** `host_of_a_source_reopens_an_accepted_review`, and the cases.
- **Case:** `reconcile_omits_cut_off_new_host`, `late_new_host_leaves_review_closed`.
- **Cost:** a relay stores one id for each report, and sends the names once for each leader after a restore. A new command, and an extension field. See the [verdict](verdicts-0.5-restore.md) for what remains.
