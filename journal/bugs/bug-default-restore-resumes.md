# A restore with default options opened gates under revoked rules

- **Found by:** an independent tester, a model.
- **Symptom:** 30 s after `store init --from-backup`, hosts forwarded a revoked port, or for a quarantined VM, without any command.
- **Cause:** holding the sessions was an option.
- **Fix:** a restore holds them unless `--resume-with-old-rules` is given. `--hold-sessions` states the default.
- **Rejected:** closing only the gates whose host knows a later version. A host that was cut off, or has restarted, knows none. Refusing to run without a choice would break the scripts that are already safe, and gains nothing over the hold.
- **Tests:** `a_restore_with_default_options_opens_no_gate_while_the_operator_repeats_the_lost_changes`.
- **Case:** `default_restore_forwards_revoked_traffic`, also with `--quarantine`.
- **Cost:** an unattended restore passes no traffic until its script runs `cluster release-sessions`, or passes the new option.
