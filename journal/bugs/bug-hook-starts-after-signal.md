# A hook started after Ctrl-C

- **Found by** the independent tester of the migration and takeover fixes, a model.
- **Symptom.** `vm migrate --hook` ignored SIGINT and SIGTERM during the staging, and then moved the VM.
- **Cause.** The fix of bug 90 caught the signals before the staging, and never looked at them.
- **Fix.** In `vm migrate` and `host evacuate`, no hook starts after a signal. That counts as a failed hook, so a migration that this command has staged is aborted.
- **Test.** `signal_during_the_staging_starts_no_hook`.
- **Case.** `signal_during_staging_still_runs_hook`.
- **Cost.** The command ends only once the staging has finished or timed out.
