# A host read a witness's refusal late

- **Found by** the simulation's `host_that_loses_one_role_delays_no_change_by_two_seconds_and_drops_nothing`, once an added message had shifted its random numbers.
- **Symptom.** A host that could not hear its relays delayed a change by 2.25 s, against a limit of 2 s.
- **Cause.** Its next renewal, up to 1.67 s later, was refused. It read the refusal only at the attempt's timeout, 312 ms after that, and then took 250 ms to reach another relay.
- **Fix.** The replies to a renewal are read after 40 ms. That wake-up replaces the one at the timeout.
- **Test.** The one above, unchanged.
- **Cost.** One more wake-up for a renewal whose replies take over 40 ms.
