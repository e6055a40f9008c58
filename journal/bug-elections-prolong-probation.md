# Each change of the leader restarts the 60 s of a probation

- **Found by** the independent core tester, a model. Release 0.2 has it too.
- **Symptom.** With a leadership transfer about every 30 s, a healthy host is still on probation 75 s after its last delay. It drops traffic in short stalls meanwhile. Nothing is wrongly allowed.
- **Cause.** The log has only the probation itself. `Probation::quiet_since` is in the leader's memory, so each leader counts from its own start.
- **Status.** Open. No fix was built; these were rejected by reading:
  - Counting from the start of the probation, or ending it at an election, releases a host that still stalls. It then delays other hosts' changes for another 3 s after each election.
  - The host's floor in the log has no time, and also rises for delays that do not count.
  - Logging the quiet time, say every 10 s, would work. It needs a new command and snapshot record, and an entry for each reset, which is no small change.
- **Case.** `elections_prolong_probation`, expected to fail.
