# `policy members` listed addresses that were not in the group

- **Found by** an independent tester, a model.
- **Symptom.** An address was shown as blocked, and passed.
- **Cause.** The command listed the addresses of all of a VM's NICs.
- **Fix.** It lists those of the NICs that have the policy.
- **Tests.** `group_lists_only_the_nics_with_its_policy`.
- **Cases.** `policy_members_lists_other_nics`, also with `--deny`.
- **Cost.** None.
