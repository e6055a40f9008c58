# Takeovers put a distant host on probation

**Found by** an independent tester of the lease fixes, a model.

**Symptom.** On a host with a round trip of 500 ms and continuous changes, one or two takeovers led to probation, and each later one dropped traffic for 0.15 to 0.4 s.

**Cause.** Inferred from the log and the code: a successor needs three round trips for its first link, of which the leader excuses one, and it inherits no samples of the round trip.

**Not fixed, and not attempted.** Pass the samples on, and excuse the opening of a link.

**Test.** The case `takeover_of_distant_host_drops_traffic`, as an expected failure.
