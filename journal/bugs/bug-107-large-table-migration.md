# A table of over 64 MiB could never be migrated

**Found by** the independent stress tester, a model.

**Symptom.** Staging a VM with 1,500,000 IPv6 connections returned 504, and the source repeated the export.

**Cause.** The source queued every chunk at once, which overflowed the link's queue.

**Fix.** Every message of a transfer goes through a backlog that fills the link's queue only to 4 MiB.

**Test.** `table_that_release_0_2_saved_is_restored_and_migrates_although_it_exceeds_a_links_queue`. Case: `large_connection_table_blocks_migration`.

**Cost.** None.
