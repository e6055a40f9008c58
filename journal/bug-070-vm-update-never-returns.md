# A tenant's edits kept the operator's `vm update` from returning

- **Found by** the independent API tester, a model.
- **Symptom.** While the tenant edited an attached policy 100 times a second, a quarantine was still not applied after 30 s.
- **Cause.** The command repeated a read and a conditional `PUT` without a limit, and every edit of a policy advances the VM's
  version.
- **Fix.** It sends one unconditional `PATCH`. Only `--nic` and `--remove-nics` still read first, because they edit a list; they
  now stop at the timeout with exit code 4.
- **Tests.** `vm_update_sends_only_the_given_fields`. Case: `vm_update_never_returns`.
- **Cost.** None. Such a tenant can still make an edit of the additional NICs fail.

**Still open.** The case `tenant_edits_block_nic_update` shows what remains, as an expected failure.
