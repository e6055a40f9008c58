# Reconcile took absence for deletion

- **Found by** the independent operator tester and the tester of known issues, both models.
- **Symptom.** Reconcile deleted a VM in a cold move, or on a host that joined after the backup and had not connected, and exited with 0.
- **Cause.** A VM counted as deleted once every known host had reported without it.
- **Fix.** Every deletion is blocked, also with `--ignore-unreported-hosts`. A host that does not report makes the command exit with 1, unless that flag is given.
  A reload now passes the final views on, so the host still reports.
- **Tests.** `absence_is_no_deletion`, `unreported_host_blocks_deletions_and_a_plan_overrides_no_later_change`, `final_view_survives_a_reload_unless_its_session_is_from_release_0_1`.
- **Cases.** `reconcile_deletes_vm_during_cold_move`, `reconcile_deletes_vm_on_unknown_host`, also with `--reload`.
- **Cost.** A deleted VM stays until the operator deletes it, or confirms that in a plan.
