# Reconciling after a restore

At 6bbaf7d a VM that moved or was created after the backup had no traffic after a restore, and nothing listed such VMs.
Only the chosen options were built; the others were rejected by reasoning.

| Question | Options | Choice |
|---|---|---|
| The source | The attached ports; the agent's view at the end of its session | The view. It also has the tenant, policies, addresses and epoch, so a VM can be created again |
| Authority | Adopt the claims when a session opens; let an operator confirm them | Confirmation. Otherwise one compromised host could take any VM and read its rules. The cost: these VMs have no traffic until the operator acts |
| Two claims | The higher epoch wins; block the VM | Block it. The store cannot verify an epoch of the lost history |
| Applying | One bulk entry; one write for each VM | Single writes, 64 at a time. Other writes wait while a bulk entry is applied, and one conflict would refuse all of it |
| Rules | Copy them from the hosts; name the outdated ones | Name them. Hosts hold only attached policies, and one host's copy would reach every other host |

Known weaknesses:

- The view is in memory, so an agent that restarts or reloads reports nothing. The plan names that host, and blocks every deletion.
- A host that joined after the backup is unknown until it connects. A VM that moved there looks deleted until then.

## Where the conditions are checked

The API server first checked that nothing had been written since the restore, and then proposed an ordinary command. `DeleteVm` has no
expected epoch, so a deletion could overtake a placement that was committed in between.

| Option | Result |
|---|---|
| Give `DeleteVm` an expected epoch | Not built. It closes that race only. A cutover keeps the staged epoch, a VM that reuses an id starts at epoch 0, and a creation with a deletion leaves version 0 |
| **One command, `ReconcileVm`, whose conditions the state machine checks** | Chosen. No write can come between the check and the commit, and the retry loop is gone |

Writing its tests found two more cases that needed no race. A saved plan overrode the cutover of a restored migration, and deleted a new VM
that had reused the id.
