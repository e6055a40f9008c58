# A stop that could not save a table declared all tables saved

**Found by** an independent tester of the detection of lost tables, a model.

**Symptom.** The data disk was full at SIGTERM, and the runtime directory did not outlive the stop, as in a container. After the next start, a revoked UDP flow reopened.

**Cause.** The stop removed `unsaved-tables` although a table was not saved, so the next process looked for no loss.

**Fix.** Such a stop keeps that file and the marker of the runtime directory. The next process then decides [as after a crash](bug-full-runtime-directory-hides-table-loss.md): with the marker nothing is lost, and without it every table counts as lost, also one with a partial copy.

**Tests.** `table_that_a_stop_could_not_save_is_lost_only_with_the_runtime_directory`. Case: `failed_save_hides_table_loss`.

**Cost.** One unsaved table gives every VM of the host the restrictions of a lost table, if the runtime directory is lost too.
