# `cluster status` printed a `fence-witnesses` command that could not run

- **Found by:** the independent tester of the operator's tools, a model.
- **Symptom:** after a restore whose witnesses were gone, the printed command exited with 2.
- **Cause:** the message had neither the set nor `--confirm-stopped`.
- **Fix:** it names the first set that lacks a majority, with its missing members and the whole command. The cases' driver does not run this command, because its witnesses are only starting.
- **Test:** the test of a recovery's wait for witnesses in crates/protocol/tests/integration/lineage.rs.
- **Cases:** `status_prints_fence_without_set`.
- **Cost:** several missing sets are named one after another.
