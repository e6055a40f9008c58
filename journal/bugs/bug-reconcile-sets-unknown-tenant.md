# Reconcile gave VMs to the tenant "unknown"

- **Found by** the independent operator tester, a model.
- **Symptom.** After a restore during the upgrade from 0.1, reconcile set the tenant `unknown` and turned a quarantine into a tenant's policy.
- **Cause.** A session that is taken over from 0.1 has placeholders in its views until the leader's first state. If that state was of a new history, the agent recorded them as its final view.
- **Fix.** Such a session leaves no final view, so its host is unreported and the command exits with 1.
- **Test.** `final_view_survives_a_reload_unless_its_session_is_from_release_0_1`.
- **Case.** `reconcile_after_upgrade_sets_unknown_tenant`.
- **Cost.** The operator checks that host's VMs by hand.
