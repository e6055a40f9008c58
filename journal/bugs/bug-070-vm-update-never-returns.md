# A tenant's edits kept the operator's `vm update` from returning

- **Found by** the independent API tester, a model.
- **Symptom.** While the tenant edited an attached policy 100 times a second, a quarantine was still not applied after 30 s.
- **Cause.** The command repeated a read and a conditional `PUT` without a limit, and every edit of a policy advances the VM's
  version.
- **Fix.** It sends one unconditional `PATCH`. `--nic` and `--remove-nics` edit a list, and at first still read it. They now send
  `PATCH /v1/vms/{id}/nics`, which the log resolves (`EditNics`, level 3). Against an older store they read first, and stop at the
  timeout with exit code 4.
- **Tests.** `vm_update_sends_only_the_given_fields`. Cases: `vm_update_never_returns`, `tenant_edits_block_nic_update`, `nic_update_below_level_3`.
- **Cost.** One operation, and one command in the log. A tenant token gets 403 for these two flags, even if they would change nothing.
