# Long ids could keep systemd from restarting the agent

- **Found by** an independent tester, a model.
- **Symptom.** None was observed. By reading, about 250 ports with the longest ids exceed the 128 KiB of `LISTEN_FDNAMES`.
- **Cause.** Each stored descriptor had a name of up to 255 bytes.
- **Fix.** A name has at most 30, which fits the unit's 4,096 descriptors. A removal also names the longer form that release 0.4
  has stored.
- **Tests.** `the_longest_ports_have_distinct_names_that_systemd_accepts`.
- **Cost.** None.
