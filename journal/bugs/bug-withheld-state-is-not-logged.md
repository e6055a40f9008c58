# A state over 1 GiB was withheld without a log line

- **Found by** a developer, a model, by reading.
- **Symptom.** The host would get no session, and nothing said why. Not run on real processes.
- **Cause.** The batch was discarded where only its route was known.
- **Fix.** The leader logs the host and the size at each attempt.
- **Tests.** `withheld_state_is_reported_with_its_host_and_size`.
- **Cost.** None.
- **Later.** A state is [built in steps](bug-large-state-is-built-in-one-event.md).
