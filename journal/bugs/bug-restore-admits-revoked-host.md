# A revoked host forwarded again after a restore

- **Found by:** an independent tester, a model.
- **Symptom:** the servers had lost their `NAME.revoked` files with their site. The restored store gave the revoked host a session, although another host knew its serial.
- **Cause:** only reconciliation takes revocations from hosts, and the sessions opened before it.
- **Fix:** [the sessions are held by default](bug-default-restore-resumes.md), and the checklist reconciles before their release.
- **Rejected:** believing a host's list without a confirmation. One stolen agent key could then revoke every node.
- **Tests:** `a_restore_with_default_options_opens_no_gate_while_the_operator_repeats_the_lost_changes`, in which only hosts remember a serial.
- **Case:** `restore_admits_revoked_host`.
- **Cost:** that of the hold.
