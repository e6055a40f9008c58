# A stalling host passed for a distant one

- **Found by** the simulation, once other log entries had shifted its random numbers. [The fix for distant hosts](bug-distant-host-cannot-hold-lease.md) caused it.
- **Symptom.** A host on probation that was paused for 1 s of every 1.2 s stated a round trip of 1.15 s, got a lease of 4.6 s, and delayed changes by its whole stalls.
- **Cause.** A reply that was read after a stall counted as late if the agent had polled in between.
- **Fix.** A timer that fires more than 40 ms late marks a stall, and no request from before it gives a sample.
- **Tests.** `a_poll_after_a_stall_does_not_make_the_stall_a_round_trip`, and `host_that_stalls_repeatedly_delays_changes_only_briefly_until_it_has_recovered`, which failed without the fix.
- **Cost.** A distant host that is also starved of CPU time measures its round trip later.
