# An interrupted `cluster backup` left a temporary file

- **Found by:** a reader of the code, a model.
- **Symptom:** SIGINT or SIGTERM during the download left a `.tmp*` file with part of the backup.
- **Cause:** the signals' default action runs no destructor.
- **Fix:** the command handles both signals, and deletes the file. SIGKILL and a power loss still leave it, readable only by its owner.
- **Test:** `interrupted_backup_leaves_no_temporary_file`.
- **Cases:** none.
- **Cost:** an interrupted backup exits with 1.
