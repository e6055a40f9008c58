# A stop with a full data directory deleted the intact tables

**Found by** the independent packet tester, a model.

**Symptom.** SIGTERM with a full disk cut connections that SIGKILL kept.

**Cause.** The stop removed the runtime directory whether or not the save had succeeded.

**Fix.** Each table leaves the runtime directory only after its own copy is written.

**Test.** `stop_that_cannot_write_to_the_data_directory_keeps_the_connections`. Case: `full_disk_at_graceful_stop_loses_connections`.

**Cost.** None.
