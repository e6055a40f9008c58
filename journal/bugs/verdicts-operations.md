# Verdicts on leads about operations

| Item | Verdict | Evidence |
|---|---|---|
| A restore from a backup that precedes a rotation lets a removed host's replaced certificate renew | Reproduced; no fix in code. Only the lost history and the removed host knew the later certificate. Step 6 of the restore now revokes the replaced one | Run: `restore_forgets_certificate_rotation` passes with that step, and fails with `--skip-step` |
| A read-only token shares the operator's job queue | Reproduced and [fixed](bug-read-only-token-delays-operator.md) | Run, with 900 connections: `read_only_token_delays_operator_jobs` |
| A VM patch with a null list changes nothing | Reproduced and [fixed](bug-null-list-in-vm-patch.md) | Run: the test fails on the earlier build |
| A repeated key in a `--members` file | Reproduced and [fixed](bug-repeated-key-in-members-file.md) | Run: the test fails on the earlier build |
| The manual says that removing a host clears `store_overdue_certificates` | Confirmed, and corrected | Read: the metric omits only revoked certificates, and a removal keeps the record |
| A cut-off follower raises no alert | Reproduced and [fixed](bug-cut-off-follower-raises-no-alert.md) | Run: `cut_off_follower_raises_no_alert`; the new alert is the only true one |
| The followers' check of the leader's URL could leave no node ready, or cause handovers | Refuted. It never changes the leader's readiness, fails only a follower whose forwarding fails, retries every second, and starts no handover | Read: `leader_check.rs`. Run: `wrong_api_advertise_leaves_followers_ready` requires that exactly the nodes that serve are ready |
