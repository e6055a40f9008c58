# A very slow follower blocks the replacement of a witness

**Found by** the independent tester of the repairs, a model.

**Symptom.** With one follower at 1.6 s or more for each `fdatasync`, under writes, a dead witness was not replaced in 60 s. Release 0.2 replaced it.

**Cause.** The fix of bug 5 installs a set only once every voter has stored its announcement. By reading, such a follower's replies come after the 2 s timeout of the append stream, so its matched index stands still.

**Fix.** Open. The leader could ask the follower for its durable log id. The fix of bug 5 stays, because that bug gave false acknowledgements.

**Tests.** The case, as an expected failure.

**Cases.** `slower_follower_blocks_witness_replacement`.

**Cost.** None yet.
