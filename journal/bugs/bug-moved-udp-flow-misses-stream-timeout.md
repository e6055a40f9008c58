# A move reset the time of a UDP flow's first reply

- **Found by** an independent tester, a model.
- **Symptom.** A flow whose next packet came within 2 s after a migration or a restart kept the 30 s timeout.
- **Cause.** The import took its own time for that of the first reply.
- **Fix.** The record has the reply's age.
- **Tests.** `moved_udp_flow_keeps_the_time_of_its_first_reply`. Case: `moved_udp_flow_misses_stream_timeout` (also `--restart`).
- **Cost.** 4 bytes after the record of such a flow, which release 0.4 ignores. The time in transit is not counted.
