# The manual called a reload of a 0.2 agent safe before a reconciliation

- **Found by** the independent operator tester, a model.
- **Symptom.** After a restore, installing the package made the host unreported, and its lost changes were never listed.
- **Cause.** Release 0.2 holds its inventory only in memory, and passes none to a successor. Its manual forbade the reload, and the new one had dropped that.
- **Fix.** The manual has the limit again for 0.2, and says that such an agent's differences need confirmation. The new code cannot obtain what the old process does not send.
- **Tests.** Case: `upgrade_reload_leaves_host_unreported` requires the list before the reload, and after it an unreported host and exit code 1.
- **Cost.** None.

`upgrade_reload_hides_lost_writes_from_reconcile` requires the list after the reload, and is a known issue. By the code of release 0.2, the successor cannot get the inventory: the takeover's snapshot lacks it,
and the query service accepts only a store node's certificate. It cannot refuse either: the snapshot does not show whether the agent holds a final view, or whether it has been reconciled,
so every cluster that was ever restored would lose its upgrade without a pause. A store that fetches and replicates these inventories by itself could close it, and was not built.
