# A new rule admitted an address that had been removed

- **Found by** an independent tester, a model.
- **Symptom.** An address was removed from an unnamed address group during an outage. A rule that named the group then got 201, and admitted the address until the worker ran.
- **Cause.** The driver skipped the revocation if no rule named the group, and did not write a pending set before a policy that names it.
- **Fix.** Every removal is revoked before its commit. A VM's pending policies and a policy's pending sets are written before it.
- **Rejected.** Writing a policy's pending remote groups first too: only their members matter, and two groups can name each other.
- **Tests.** `test_address_that_no_rule_names_is_revoked_before_its_removal`, `test_new_rule_waits_for_its_pending_address_group`.
- **Case.** `new_rule_admits_removed_address`.
- **Cost.** During an outage, removing an unnamed address or address group gets 503.
