# A host that had lost its relays could delay a change for over two seconds

- **Found by** the simulation, once other log entries had shifted its random numbers.
- **Symptom.** A change took 2.05 s, with a lease of 5 s and a host whose links to the relays were cut in one direction.
- **Cause.** The delays add up: 0.22 s until the floor, up to 1.67 s until the renewal that shows it, 0.04 s until its reply is read, and 0.25 s until the agent suspects its links.
- **Fix.** The first suspicion below a floor comes after 50 ms. Later ones still take 250 ms, so that a new link has time to deliver.
- **Tried and failed.** Shortening it only for a missing change: an overdue fetch took as long.
- **Test.** `host_that_loses_one_role_delays_no_change_by_two_seconds_and_drops_nothing`, which failed without the fix. Not run on real processes.
- **Cost.** A host whose change arrives 50 to 250 ms after a refusal now opens another link.
