# Takeovers during a relay partition caused probation

**Found by** the independent fencing tester, a model.

**Symptom.** Each takeover delayed a change by 0.65 s, and five of them put a healthy host on probation.

**Cause.** The successor tried the unreachable relays first.

**Fix.** Takeover format 3 carries the addresses of the working links, and the successor tries those first.

**Test.** `successor_connects_to_the_relays_that_worked_for_its_predecessor`. Case: `takeovers_during_relay_partition_cause_probation`.

**Cost.** None.
