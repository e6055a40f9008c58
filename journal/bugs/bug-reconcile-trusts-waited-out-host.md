# Reconcile took the inventory of a host without a lease for complete

- **Found by:** the independent tester of the operator's tools, a model.
- **Symptom:** a quarantine and a deletion were enforced while their host was cut off. After a restore, reconcile created the deleted VM again, did not list the quarantine, and exited with 0.
- **Cause:** an inventory did not say whether the host had a lease when the history ended.
- **Fix:** a final view records when its lease ended, and the host reports that as an age, so the hosts' clocks need not agree. A host renews after a third of its lease, so one outage ends all leases within a third of a lease. A host whose lease ended over half a lease before another's, or that had no session in a later lost history, is listed as unreported, and its differences are blocked. Revisions cannot show this: a host's position advances only with its own changes.
- **Test:** `host_whose_lease_ended_before_the_history_is_outdated`, `host_without_a_session_in_a_later_history_is_outdated`.
- **Cases:** `reconcile_trusts_waited_out_host`. `--only-host` needed [a later fix](bug-reconcile-has-no-proof-of-the-stores-end.md).
- **Cost:** a host that was cut off and missed nothing is named too, as is one whose last lease was a short one of probation. See [the clock steps](bug-clock-step-misleads-reconcile.md) too. `final-views` has a new format, and a file of an earlier unreleased build leaves its host unreported.
