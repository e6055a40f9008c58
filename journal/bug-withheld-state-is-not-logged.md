# A state over 1 GiB was withheld without a log line

- **Found by** a developer, a model, by reading.
- **Symptom.** The host would get no session, and nothing said why. Not run on real processes.
- **Cause.** The batch was discarded where only its route was known.
- **Fix.** The leader logs the host and the size at each attempt.
- **Tests.** `withheld_state_is_reported_with_its_host_and_size`.
- **Cost.** None.
- **Open.** The state is still not sent, and a large one is still built in one event. Both need a state in parts, and so new versions of two services; that was not attempted.
  `state_over_the_message_limit_reaches_its_host` and `large_state_is_built_in_bounded_steps` are expected to fail.
