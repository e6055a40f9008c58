# A repeated `host evacuate` exited with 0 while the source forwarded

- **Found by** the independent user tester, a model.
- **Symptom.** After a cutover had timed out, the repeat printed an empty table and succeeded. The source still forwarded, or no host did.
- **Cause.** The command looked only at committed placements.
- **Fix.** It waits until each source holds no grant, revoked ones included, and until the gate of each VM that left it without a confirmed handoff is open.
- **Tests.** `cutover_to_a_dead_target_is_confirmed_neither_by_a_repeat_nor_as_a_change`.
- **Cases.** `repeated_evacuation_succeeds_before_fence`, also with `--dead-target`.
- **Cost.** One scan of the VM table for each source. The store does not record where a cold move came from, so a repeat of `--cold` waits for the source's fence, but not for the new host's gate.

A [record of each placement's outcome](bug-late-repeat-of-placement.md) has since replaced the scan, and covers cold moves.
