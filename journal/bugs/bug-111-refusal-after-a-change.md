# A command reported a refusal, and had changed something

- **Found by** the independent API tester, a model.
- **Symptom.** `vm create --host` with a cordoned host exited with 4 and left the VM. A `POST /v1/tokens` that was repeated across
  a failover got a plain 409, although it had created the token.
- **Cause.** The check before the two writes ignored cordons, and the last error alone chose the exit code. The token's 409 lacked
  `state`.
- **Fix.** The check covers cordons. A refusal after an earlier write of the same command, also in `policy import`, exits with 1
  and says what was done. The 409 has `state: committed`, and exits with 6.
- **Rejected.** One bulk load for `vm create --host`: it returns before the gate is open.
- **Tests.** `refusal_has_its_exit_code_only_if_the_command_changed_nothing`, `repeated_token_creation_says_that_it_is_committed`.
  Cases: `vm_create_refusal_leaves_vm`, `token_create_refused_after_commit`.
- **Cost.** Those exit codes change.
