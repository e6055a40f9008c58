# Reconcile compared the hosts' leases only with each other

- **Found by:** the developer of [the first fix](bug-reconcile-trusts-waited-out-host.md), a model, as its remainders.
- **Symptom:** changes were enforced while a host was cut off, and `cluster reconcile` exited with 0: if no other host had kept its lease, if a second restore came first, or if the host's wall clock stepped across a reboot.
- **Cause:** a host was trusted unless another's lease had lasted longer. A host cannot tell its own isolation from the end of the store, and the store did not record which restores had been reconciled.
- **Fix:** a host is named unless it is proven to have had a lease at the end of each unchecked history. Each store node writes the time of its last activity to its runtime directory every 100 ms, and the leader collects these records.
  The proof needs the record of every last voter, and a lease age that spans no reboot. A run that names no host, or has `--ignore-unreported-hosts`, commits `FinishReconciliation`, and a later restore names no host for the histories before that.
- **Rejected:** trusting two hosts whose leases ended together, since one partition can cut off both. Treating a refused connection as the store's end, since a firewall can refuse too.
- **Tests:** `reconciliation/history_ends.rs` with 26-history-ends.toml, and `only_host_is_named_if_the_store_outlasted_its_lease_until_the_operator_has_checked_it`. `wall_clock_step_across_a_reboot_names_only_the_rebooted_host` replaces the expected failure `lease_age_ignores_a_wall_clock_step_across_a_reboot`: no clock can give that age, so it counts as unknown.
- **Cases:** `reconcile_trusts_waited_out_host` with `--only-host`, `--second-restore` and `--lost-records`.
- **Cost:** after a restore on new or rebooted machines, or of a store of release 0.2, every host is named, and the command exits with 1 until it gets `--ignore-unreported-hosts`. The differences are not blocked for that.
  A store node stays active for up to 0.9 s after it loses its majority, so without dedicated witnesses a lease below 2 s can get healthy hosts named. There is a new service, command and snapshot record.
