# The drop log did not name the rule that cut a connection

- **Found by** an independent tester, a model.
- **Symptom.** After a quarantine, `vm drops` had `connection_revoked` without a policy or a rule.
- **Cause.** The rule was searched only for `denied_by_rule`.
- **Fix.** The sampled drop names the `deny` rule of each origin that the connection may have.
- **Tests.** `the_drop_log_names_the_rule_that_denies_the_first_packet_of_a_revoked_connection`. Case: `drop_log_omits_rule_of_revoked_connection`.
- **Cost.** Up to 10 more searches a second for each VM.
