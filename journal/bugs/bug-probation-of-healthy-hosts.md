# Probation began for slow relays, and never ended for distant hosts

**Found by** the independent core tester, a model. Healthy hosts dropped traffic under the short lease.

**Cause.** A relay's health was only the gap between its answers. On probation, a delay counted from 100 ms and had no excuses.

**Fix.** The leader counts unanswered pings, and excuses the hosts of a relay whose round trip exceeds 160 ms. On probation, a delay is 300 ms below the floor without progress, while the relays and the leader are prompt.

**Tests.** `relays_that_are_far_from_the_store_put_no_host_on_probation`, `probation_of_a_distant_host_ends_and_that_of_a_stalling_host_does_not`. Cases: `slow_relays_put_healthy_host_on_probation`, `probation_never_ends_on_distant_host`.

**Cost.** No host behind such relays goes on probation.

A host's own round trip was [fixed later](bug-distant-host-cannot-hold-lease.md).
