# A snapshot that did not fit made the process exit

**Found by** the independent store tester, a model. Nodes exited with 74 to 94 MiB free.

**Cause.** The temporary file took every free block before it failed, and a log write in that interval got `ENOSPC`.

**Fix.** A snapshot that is built or received stops while 96 MiB are left, or half of the space at its start if that is less. A segment is filled with zeros only above that reserve.
A failed copy of a damaged segment is no longer fatal. At most two snapshots are received at once, so retries do not pile up files on a stalled disk.

**Tests.** `a_snapshot_that_does_not_fit_leaves_space_for_the_log`. Case: `failed_snapshot_exits_process`.

**Cost.** One `fstatvfs` for each MiB of a snapshot. With less than 192 MiB free, a snapshot needs twice its size.
