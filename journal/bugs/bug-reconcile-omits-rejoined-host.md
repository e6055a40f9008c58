# Reconciliation omitted a cut-off host that had joined again, or between two restores

- **Found by** an independent tester, a model.
- **Symptom.** `cluster reconcile` exited with 0 while such a host had a VM. After two restores of one backup, its return did not reopen the review either.
- **Cause.** The [list of lost hosts](bug-reconcile-omits-new-host.md) left out each host with a record, also a removed one, which nobody asks. It knew only the histories that were sources of a restore.
- **Fix.** A removed host is left out only if its last session ended in the present history. Every history from the first source to the present one counts.
- **Tests.** `host_of_a_source_reopens_an_accepted_review`, whose refusal of a history between the source and the present one was the bug, and the cases.
- **Cases.** `reconcile_omits_rejoined_host`, also with `--second-restore`; CI runs both.
- **Cost.** None.
