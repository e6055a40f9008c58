# Changes that waited for a dead host took memory in the square of their number

- **Found by** an independent tester, a model.
- **Symptom.** Every voter grew by 1.2 GiB in 90 s.
- **Cause.** Each change listed every unacknowledged detachment that concerned its dependency. Removed references and addresses were listed alike, and each acknowledgement scanned those lists.
- **Fix.** From feature level 5, a change that awaits 128 of them is their summary, which later changes await instead: [detachment-summaries.md](../detachment-summaries.md).
- **Tests.** `waiting_changes_take_linear_memory` for each kind of list, and three further tests and four mutations for what a summary must cover.
- **Cases.** `blocked_changes_grow_quadratically`, also with `--kill-leader`.
- **Cost.** Two kinds of detachment in the snapshot. Behind 128 pending detachments, a change also waits for the holders of the summary.
