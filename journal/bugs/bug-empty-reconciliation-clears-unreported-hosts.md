# An empty reconciliation stated that the unreported hosts were checked

- **Found by:** an independent tester of the fixes for reconciliation and revoked hosts, a model.
- **Symptom:** a program posted a plan without differences, and the next restore's `cluster reconcile` no longer named a host that had missed a quarantine. The command also needed a token that may write when nothing differed.
- **Cause:** a request of release 0.2 had been given a new meaning, and the command always sent it.
- **Fix:** only the new field `are_hosts_checked` makes the statement. The command accepts its refusal by a store of release 0.2, and a 403 if no host is named.
- **Test:** `only_host_is_named_if_the_store_outlasted_its_lease_until_the_operator_has_checked_it`.
- **Case:** `empty_reconciliation_clears_unreported_hosts`.
- **Cost:** a new field. After a run with a read-only token, the next restore checks the hosts for this one again.
