# A vhost-user port wrote guest pages without logging them

**Found by** the independent migration tester, a model.

**Symptom.** After a pause and a resumption during the copy, the target's memory lacked frames that its used ring reported.

**Cause.** QEMU frees the dirty-page log when the rings stop, and sends the next one after it has started them again. The port kept marking the freed log. A port that reconnected during a copy wrote without any log for the same reason.

**Fix.** The port drops the log when its last queue stops, and does not touch a ring while logging is negotiated and it has no log.

**Tests.** `queues_that_restart_during_a_migration_are_not_written_before_the_new_log_arrives`.

**Cases.** `vhost_user_writes_unlogged_pages`.

**Cost.** One test for each batch. Ingress frames between the start of the rings and the log are `transmit_errors`.
