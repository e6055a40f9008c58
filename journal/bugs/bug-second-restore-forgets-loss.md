# A second restore forgot the first one's unaccepted loss

- **Found by:** an independent tester, a model.
- **Symptom:** the store named a revision that followed every lost write, so the audit trail showed nothing to repeat.
- **Cause:** each restore overwrote `unaccepted_revision`. It also ended the hold of the sessions.
- **Fix:** the earlier revision stays until it is accepted, and every restore holds the sessions by default.
- **Tests:** `second_restore_keeps_the_earlier_loss_until_it_is_accepted`.
- **Case:** `second_restore_forgets_unaccepted_loss`.
- **Cost:** none.
