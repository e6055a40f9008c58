# A short power loss of the store dropped traffic without dedicated witnesses

**Found by** a tester of the fault cases, a model. Every host dropped traffic for 2 to 3 s.

**Cause.** A restarted witness may lack a lost floor, so it renewed nothing until the verification had ended, which takes a lease.

**Fix.** A change is acknowledged without a host only after its lease has ended. So a lease that has not lapsed is safe to extend, whatever floors were lost. During the verification the witness answers with an extension, which the agent accepts only while its lease is valid.

**Tests.** `short_power_loss_of_the_store_drops_no_traffic_without_dedicated_witnesses`; `lapsed_lease_is_not_extended_after_its_floor_was_lost` fails without the agent's check. Case: `short_store_power_loss_drops_traffic`.

**Cost.** A new kind of datagram, which agents of 0.2 ignore.
