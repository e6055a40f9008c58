# A backup replaced a symbolic link

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** `cluster backup` turned a link to a backup volume into a local file, and exited with 0. The volume kept its old backup.
- **Cause.** The command renamed its temporary file over the path.
- **Fix.** It follows links first, and refuses anything but a regular file.
- **Test.** `a_backup_writes_through_a_symbolic_link_and_replaces_only_a_regular_file`.
- **Case.** `backup_replaces_symbolic_link`.
- **Cost.** None.
