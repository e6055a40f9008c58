# After a restore, the repeat of a successful placement step got 409 `superseded`

- **Found by** the independent core tester, a model.
- **Symptom.** The repeat of a cutover said that the target had never been ready, while that target forwarded the VM.
- **Cause.** A restore keeps the idempotency keys, but clears the placement outcomes and renumbers the epochs. The API took a missing outcome for `superseded`.
- **Fix.** At feature level 3, a missing outcome is `outcome-unknown`. That also covers a write from before that level. Level 2 records no outcome, and answers as release 0.2 does.
- **Tests.** cli `repeat_of_a_successful_cutover_is_not_superseded_by_a_restore`.
- **Cases.** `repeat_after_restore_reports_superseded`.
- **Cost.** None. The caller reads the VM.
