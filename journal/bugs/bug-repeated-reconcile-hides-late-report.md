# A repeated reconcile ignored a host that had missed the first run

- **Found by:** the independent tester of the operator's tools, a model.
- **Symptom:** the first run applied the claims of a host that had been cut off. The second run ignored the quarantine and the move that the VMs' real host reported, and exited with 0.
- **Cause:** the writes of reconciliation were recorded as answers of requests, which outrank every claim.
- **Fix:** the state also keeps each reconciled VM's answers without those writes, and the comparison uses them. A claim that differs from a reconciled value is listed as blocked, until a request writes the field or the placement. That covers a host which joined after the backup too, once it has connected; before that the store cannot know of it. A plan still overrides no earlier plan, because the store cannot tell a confirmed plan from a stale one. The advice for a VM with two claims is now a plan, which writes the specification first: `vm place` opened the gate under the backup's.
- **Test:** `reconciled_claim_hides_no_newer_claim_of_a_late_host`.
- **Cases:** `repeated_reconcile_hides_late_report`, `reconcile_advice_skips_lost_quarantine`.
- **Cost:** a new snapshot record of about 100 bytes for each reconciled VM. A value that the operator has edited in a plan stays listed until it is written with `vm update` or `vm place`.
