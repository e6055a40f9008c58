# A failed link left a closed connection established on the target

**Found by** a model that read the code. A unit test confirmed it; it was not shown on real processes.

**Symptom.** If a connection closed and left the source's table while the link of a staging was failing, the target kept its established copy for five days.

**Cause.** A removal was exported once, and the copy after a reconnection has only the entries that exist.

**Fix.** A table remembers its last 65,536 exported removals of TCP entries, and a whole copy repeats them. Letting the target drop what a copy lacks was rejected: a source that has lost its table would erase the only other one.

**Tests.** `a_repeated_copy_removes_a_connection_whose_end_a_failed_link_has_lost`.

**Cases.** None.

**Cost.** Up to 2.6 MB for a table that has been exported.
