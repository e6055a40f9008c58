# Records on the voters' former machines proved too early an end of the store

- **Found by:** an independent tester of the fixes for reconciliation and revoked hosts, a model.
- **Symptom:** every voter had moved, and the store was restored on the former machines. `cluster reconcile` exited with 0 although a host had missed a quarantine (J11).
- **Cause:** any record of a voter counted as its last, and a proven end discarded the other hosts' leases, which contradicted it.
- **Fix:** the other hosts' leases always count. Only an age that spans a reboot yields to a proven end, and that host is named.
- **Test:** `lease_of_another_host_contradicts_the_records_on_former_machines`, with 26-history-ends.toml.
- **Case:** `former_machines_prove_early_store_end`.
- **Cost:** a host that is cut off after the store has ended, while the witnesses renew the others, is named and its differences are blocked.
- **Remainder:** `--only-host` is a known issue. If every host was cut off, nothing that survives the restore contradicts the records.
