# A repeated `rollback` restored the mistake

- **Found by** the independent tester of the clients and tutorials, a model.
- **Symptom.** `policy rollback` exited with 6. The tutorial says to repeat the command, and that rolled the rollback back, with
  exit code 0.
- **Cause.** Each run takes the previous version anew, and has its own idempotency key.
- **Fix.** Without `--to`, the command refuses if the current content equals that before the previous version, or if the history
  no longer tells. It names both `cluster wait` and `--to`. The same holds for `address-set rollback`.
- **Rejected.** Treating the repeat as done, with exit code 0: a user who has removed a new rule by mistake would be told that it
  is back.
- **Tests.** `repeated_rollback_does_not_restore_the_mistake`. Case: `repeated_rollback_restores_mistake`, also with
  `--address-set`.
- **Cost.** One more read of a version. Undoing a manual revert needs `--to`.

**With a write in between.** If another token wrote between the two runs, the repeat undid that write. The same check now also
applies to the last version of the caller's token, and the command refuses if the history has dropped versions and has none of that
token. Test: `repeated_rollback_does_not_undo_the_write_of_another_token`. Case: `repeated_rollback_undoes_other_write`. Cost: one more
request, and `--to` in those situations.

**With the same token, or a first run that never committed.** The store then has the same history as for a rollback that is meant: the
second sequence is the tutorial's own. So no rule that reads only the store can refuse the repeat and keep the documented use. The command
now records its versions in the user's state directory before it writes, and removes the record when a rollback succeeds. While the record
names another version than the current one, it needs `--to`. Test: `repeat_of_an_uncommitted_rollback_does_not_undo_a_later_write_of_the_same_token`,
and the control of the case below. Cost: a file, and `--to` once after a failed rollback that was never repeated.

**After an outage.** The independent tester of this fix, a model, showed that a run which failed before it had read the history recorded
nothing, so its repeat undid another token's revocation. The command now writes a record without versions before its first request, and
removes it if the store refuses a read for good. Such a record always needs `--to`: comparing times would trust two wall clocks. Test:
`repeat_of_a_rollback_that_could_not_read_the_history_needs_a_version`. Case: `rollback_repeated_after_outage_undoes_write`. Cost: `--to`
once after such a failure, even if nothing was written since.

**On another machine.** A repeat there has no record, and undid a write of the same token. The command now also refuses if any retained version of its token undoes
its predecessor, unless this machine has recorded that rollback's success, and if the history has dropped versions. Test:
`rollback_that_was_not_confirmed_on_this_machine_does_not_take_effect_twice`. Case: `rollback_repeated_elsewhere_undoes_write`. Cost: `--to` for a policy with 32 or more versions,
or after the token's own manual revert, and up to two reads for each version. A rollback that this machine saw enforced no longer causes a refusal, so a second one undoes it, as in 0.2.

If the first run never committed, the store and the other machine are in the very state of a new rollback, so no rule that accepts the bare command can refuse that repeat.
It is then the command's only effect, at its own time, and replaces a write in between as a repeated `apply` does. **Rejected:** requiring a flag that names the version to undo.
That was built and closes this too, but breaks every script that follows the tutorial of 0.2.

**After 32 edits.** A dropped version could be the first run, so every bare rollback of a busy block list was refused, as it was after the token had added and removed one entry.
The store now keeps each token's last 32 rollbacks of each policy and address set, until that is deleted. If this machine saw the last one and every retained one enforced, no version is a first run.
Keeping only the last one failed `repeated_rollback_does_not_restore_the_mistake`, whose confirmed `--to` follows an unconfirmed run.
Test: `rollback_after_many_edits_is_refused_only_if_*`. Cost: a request field and a snapshot record; a rollback from before feature level 4 is unknown.
The first version took "no record" for "no rollback", so a repeat that release 0.3 refused undid another token's write after the upgrade. The store now lists no rollbacks while the
history has an edit from before that level (`rollbacks_are_unknown_while_*`). One that the history has dropped since stays undetected.
**Rejected:** asking the audit trail, which on a busy cluster has always dropped records; and a time limit for repeats, which trusts wall clocks.
