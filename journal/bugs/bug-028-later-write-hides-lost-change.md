# A later write hid a lost change from reconcile

- **Found by** the tester of leads and the independent operator tester, both models.
- **Symptom.** A tenant's write of `policies` hid a lost quarantine, and an unrelated patch hid a lost revocation. The exit code was 0.
- **Cause.** Any newer version counted as a decision about the whole VM or policy. A later placement hid the specification too.
- **Fix.** Only the fields that a write sets are answered, and a tenant answers only `policies`. A difference in the others is listed and blocked.
  A policy or set stays listed until it is replaced or deleted, and the command exits with 1 until then. `apply` sends a patch when that is smaller, so it marks it with `Epochwall-Replacement`.
- **Rejected.** Counting every patch with `If-Match` as a replacement: a careful client's unrelated patch would hide the loss again.
- **Tests.** `later_write_of_another_field_or_of_the_placement_hides_no_quarantine`, `patch_hides_no_lost_rule`, `one_command_applies_what_the_hosts_report_once_it_is_confirmed`.
- **Cases.** `reconcile_loses_quarantine_after_tenant_write`, `reconcile_omits_policy_after_unrelated_patch`.
- **Cost.** One more entry for a policy's first replacement after a restore, if that is an upload or a patch.
