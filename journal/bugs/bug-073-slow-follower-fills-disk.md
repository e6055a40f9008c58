# One slow follower filled the leader's disk

**Found by** the independent store tester, a model. The leader exited with 1,097 MB of log.

**Cause.** openraft postpones a whole purge while any stream is behind its target, and each snapshot moved that target.

**Fix.** A stream that still sends entries below the previous purge target is closed. The purge then runs, and the follower gets a snapshot.

**Tests.** `a_stream_that_would_postpone_a_second_purge_is_closed`. Case: `slow_follower_fills_leader_disk`. A first test with a slow follower in one process depended on timing, and was dropped.

**Cost.** A follower that is slower than the writes receives snapshots until the load falls.
