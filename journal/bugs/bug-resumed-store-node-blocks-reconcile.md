# A store node that resumed from a pause blocked the differences of healthy hosts

- **Found by:** an independent tester of the fixes for reconciliation and revoked hosts, a model.
- **Symptom:** a paused leader resumed alone, long after the other nodes had stopped. After the restore every host "had no lease", and its differences were blocked.
- **Cause:** the node recorded activity until it noticed that it had no majority, and that time counted as the store's end.
- **Fix:** a record also has the time at which a majority last answered the node as its leader. Only that time blocks differences. The proof of a lease still uses the last activity.
- **Rejected:** recording only the majority's time. A leader may answer a committed change later, so that could prove too early an end.
- **Test:** `activity_without_a_majority_names_the_hosts_but_blocks_no_difference`, with 26-history-ends.toml.
- **Case:** `resumed_store_node_blocks_reconcile`.
- **Cost:** the hosts are still named then, so the command needs `--ignore-unreported-hosts`. The record and `epochwall/activity/1` have one more field.
