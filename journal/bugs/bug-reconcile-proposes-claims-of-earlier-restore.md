# After a second restore, a repeated reconcile proposed to lift a quarantine

- **Found by:** the independent tester of the fixes to reconciliation, a model.
- **Symptom:** the repeat listed the VM's state from before the first restore as newer than what it had just applied, and exited with 1.
- **Cause:** a regression of [the fix for late reports](bug-repeated-reconcile-hides-late-report.md), which ignored reconciled values for the claims of every history.
- **Fix:** reconciled values outrank a history's claims of a VM if one was written after the end of a later history that has a lost claim of that VM. A value that was reconciled before then still hides no late report.
- **Test:** `reconciled_value_outranks_the_claims_of_earlier_histories` and `later_restore_hides_no_late_claim_of_an_earlier_history`, each with two and three restores.
- **Cases:** `reconcile_proposes_claims_of_earlier_restore`.
- **Cost:** one more pass over the later histories' claims. While the host with the later claim does not report, the older claim is listed again, blocked, and that host is named.
