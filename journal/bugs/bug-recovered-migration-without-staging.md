# A hook moved a VM to a host that had not staged it

- **Found by** the independent tester of the migration and takeover fixes, a model.
- **Symptom.** After a restart of the source's agent, `host evacuate --hook` and `vm migrate --hook` ran the hook for a dead target and cut over, so no host forwarded.
- **Cause.** The fixes of bugs 90 and 91 continued a recovered migration at its revoked epoch, and skipped the wait for the staging.
- **Fix.** Every hook runs only after a confirmed staging. A recovered migration is aborted and staged again to the same target, if both hosts are live and the target is not cordoned. Otherwise it stays undecided. No other target is chosen, because an earlier hook may have moved the VM.
- **Test.** `hook_of_a_recovered_migration_runs_only_after_a_new_staging`.
- **Case.** `recovered_migration_runs_hook_without_staging`, also with `--migrate`.
- **Cost.** The hook gets a new epoch. A failure between the abort and the new staging leaves no undecided migration; the error says what to run if the VM has moved.
