# An edit after a large removal discarded the only copy of the removed rules

- **Found by** the independent tester of the clients, a model.
- **Symptom.** A policy of 3,000 rules was overwritten with a small file, and got one more rule. `rollback --to` then exited with
  3.
- **Cause.** A history's budget is twice the current content, which the mistake had made tiny.
- **Fix.** At level 3, the largest edit of a policy or set does not count toward that budget. A tenant's total budget still
  applies.
- **Tests.** `small_edits_after_a_large_removal_keep_the_removed_rules`. Case: `edit_after_shrinking_drops_history`.
- **Cost.** A history can hold one more large edit, for up to 32 versions.
