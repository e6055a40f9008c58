# A nearly full disk got a new log segment every second

- **Found by** the independent tester of the fixes, a model, by reading. The fix of bug 74 caused it.
- **Symptom.** Below 112 MiB of free space, a writing node opened a file as often as the allocator could prepare one, and kept each until the next purge.
- **Cause.** A segment without zeros has the length 0, so the writer took it for full.
- **Fix.** Such a segment grows to the length that it would have had.
- **Test.** `a_nearly_full_disk_does_not_get_a_segment_for_every_write`.
- **Cost.** None.
