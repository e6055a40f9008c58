# `vm migrate --to` moved the gate off a staged source that had no session

- **Found by** an independent tester, a model.
- **Symptom.** Exit code 0, with the gate on a target that had no guest.
- **Cause.** The port check ran only for a VM with a `host`, and a staged VM has none once its source's session has ended.
- **Fix.** The source is then that of the undecided migration, and has not answered: exit code 7.
- **Tests.** `gate_leaves_a_staged_source_without_a_session_only_with_firewall_only`.
- **Cases.** `plain_migration_skips_port_check_of_lost_source`.
- **Cost.** That move needs `--firewall-only`, as the manual said.
