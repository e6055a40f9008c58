# A rule that was added after the adoption period kept no connection

- **Found by** an independent tester, a model.
- **Symptom.** An active connection, reported as `would_drop`, was cut by `enforce` although its rule had been added in observe mode.
- **Cause.** A connection without a rule got no entry, and nothing adopted after the period.
- **Fix.** In observe mode it gets an entry with both origins. The first rule for either gives it that one, at its next packet or when observe mode ends. It is thus also in the connection list.
- **Rejected.** Adopting until observe mode ends: an idle connection would still be cut, and the period would have no bound.
- **Tests.** `rule_that_is_added_in_observe_mode_after_the_period_saves_an_active_or_idle_connection`, `connection_that_enforce_has_cut_is_not_restored_by_a_rule_for_one_origin`. Case: `rule_added_after_adoption_period_keeps_no_connection`.
- **Cost.** The end of observe mode searches the rules for up to 16,384 such connections.
- **Remainder.** After a reload or a migration, an entry that has had no rule needs both. It stays reported as `would_drop`.
