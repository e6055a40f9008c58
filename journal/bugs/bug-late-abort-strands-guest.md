# An abort was confirmed while libvirt's job could still succeed

- **Found by** an independent tester, a model.
- **Symptom.** The abort got 200, `virsh migrate` succeeded, and the guest ran on its target without a gate.
- **Cause.** The store recorded the abort first. The source learned of it by polling, and its cancellation came too late.
- **Fix.** Both hosts report the job to their agents. An abort asks them to cancel it, and waits for their decision. If it reaches neither, both together can overrule it. See [the design](../aborts-wait-for-the-copy.md).
- **Tests.** `abort_gets_the_outcome_of_a_running_copy`, `abort_is_not_recorded_until_the_report_of_a_copy_ends`, `abort_is_overruled_only_by_both_hosts`, `job_is_reported_until_it_ends_and_is_cancelled_for_an_abort`, and the trackers' model.
- **Cases.** `late_abort_strands_guest`, also with `--at-switchover`.
- **Cost.** Two queries for each abort, and up to 2 s if a host does not answer. A new query, from feature level 5.
