# A held restore refused the lost changes that used a newer feature

- **Found by:** an independent tester, a model.
- **Symptom:** with a backup from before the hosts' upgrade, reconciliation and `policy apply` got 409 `upgrade-required` until the gates were open.
- **Cause:** `check_fleet_level` read the hosts' levels of the backup. Only a session updates them, and none opens during the hold.
- **Fix:** from level 5, the hosts' levels are not checked during the hold. No host has a session then, and the raised requirement refuses an older agent afterwards.
- **Rejected:** logging the level of each refused session request. That takes an entry for each host, and one absent host would still block the change.
- **Tests:** `held_restore_accepts_a_feature_that_the_hosts_lacked_in_the_backup_and_then_bars_such_agents`.
- **Case:** `held_restore_refuses_lost_changes_of_new_features`, also with `--logged-rule` and `--late-backup`.
- **Cost:** if such a write is made during the hold, an agent of release 0.3 gets no session until it is upgraded.
