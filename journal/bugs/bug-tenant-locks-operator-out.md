# A tenant's `source_revision` made its policy unwritable for the operator

- **Found by** an independent tester, a model.
- **Symptom.** After one tenant write with 2^53 − 1, every write of the operator was refused.
- **Cause.** The stored value had no owner, so the counters of different writers were compared.
- **Fix.** From feature level 5, the record says whether a tenant's own token wrote it. Such a token gets 403 for another role's value. Any other role ignores a tenant token's value, and an operator needs none to write over it. That covers sets, and the deletion of an id that does not exist yet.
- **Rejected.** Ranking the operator above the delegate: one operator write would then lock the owning service out.
- **Tests.** `tenant_token_outranks_no_other_writer`, `delegate_takes_over_with_the_value_and_the_content_of_a_tenant_token`, `value_from_level_4_orders_every_writer_until_its_next_write`, and two mutations.
- **Cases.** `tenant_source_revision_locks_operator_out`, also with `--delegate`.
- **Cost.** One field in each record. One counter can no longer be shared between a tenant's token and another role. A value from level 4 has no known writer, so it binds everyone until its next write: treating it as a tenant's would let a delegate's late write undo a revocation. An operator can still delete such a resource with the stored value.
