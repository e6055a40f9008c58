# An interrupted `cluster backup` left a temporary file

- **Found by:** a reader of the code, a model.
- **Symptom:** SIGINT or SIGTERM during the download left a `.tmp*` file with part of the backup.
- **Cause:** the signals' default action runs no destructor.
- **Fix:** the file has no name until it is complete (`O_TMPFILE`). A file system without that, such as NFS, still leaves it, readable only by its owner.
- **Tried and failed:** handlers for both signals. An independent tester, a model, showed that they stayed installed, so the command then ignored SIGTERM, and that they missed SIGHUP.
- **Test:** `interrupted_backup_leaves_no_temporary_file`.
- **Cases:** `backup_ignores_signals_after_download`.
- **Cost:** none.
