# A takeover from another time namespace extended the lease

**Found by** the independent fencing tester, a model.

**Symptom.** Under `unshare --time --boottime=-60`, the successor had a lease of 63 s, and forwarded after a revocation and a move.

**Cause.** The lease deadline passes on as a clock reading, and a time namespace shifts the clock.

**Fix.** A boot clock offset other than 0 is one of the settings that a takeover cannot change, so predecessors of every release refuse it.
An old predecessor does not state its own offset, so the successor also refuses a state whose last clock reading is in its future. That misses only
an offset of an old predecessor that is shorter than the time since its last event, which is at most one renewal interval.

Converting the times was rejected: witnesses discard requests whose send time steps back.

**Test.** `successor_in_a_time_namespace_with_another_offset_is_refused`. Case: `takeover_across_time_namespaces_extends_lease`.

**Cost.** An agent of 0.1 or 0.2 that runs with an offset must be upgraded by a restart.
