# `vm update --nic --policies` replaced every NIC's list on a store of release 0.3

- **Found by** an independent tester, a model.
- **Symptom.** During an upgrade the command exited with 0, and the primary NIC got the management NIC's policy.
- **Cause.** Release 0.3 accepts `nic` with `patch.policies`, and gives the list to all NICs.
- **Fix.** The client adds `"policy_lists": null` to that request. Release 0.3 refuses the unknown field, and later ones ignore the null.
- **Tests.** The case, which CI runs.
- **Cases.** `nic_list_applies_to_every_nic_on_old_store`.
- **Cost.** None. Other HTTP clients must send the null themselves; docs/rules.md says so.
