# A repeated rollback from release 0.3 restored another token's revoked rule

- **Found by** an independent tester, a model.
- **Symptom.** Once the history had dropped the first run, the repeat exited with 0.
- **Cause.** The store called its list of rollbacks complete as soon as no *retained* edit preceded feature level 4.
- **Fix.** In a cluster that was upgraded from below level 4, the list is unknown while the history has dropped any version and the token has no recorded rollback.
- **Tests.** `rollbacks_are_unknown_while_the_last_may_be_from_before_level_4`, whose last assertion had required the bug.
- **Cases.** `dropped_old_rollback_is_repeated`.
- **Cost.** In such a cluster, a token's first rollback of a policy with over 32 versions needs `--to`. A policy's creation is not stored, so that includes policies from after the upgrade.
