# A damaged log was a silent source of a new history

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** With one flipped bit in the source's log, `store init --from-data-directory` exited with 0 and kept 1 of 52 policies.
- **Cause.** `read_stopped_node` ignored the damage that the replay reported.
- **Fix.** `init` refuses, unless `--accept-damaged-log` is given. It also refuses a torn last write, because damage to the last acknowledged batch looks the same.
- **Test.** `a_damaged_log_is_a_source_only_if_the_loss_is_accepted`.
- **Case.** `restore_from_damaged_log_loses_writes`.
- **Cost.** A source that lost power during a write needs the flag, or another voter's directory.

**Still open.** The case `restore_from_lagging_voter_loses_writes` shows what remains, as an expected failure.
