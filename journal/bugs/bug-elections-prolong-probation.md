# Each change of the leader restarts the 60 s of a probation

- **Found by** the independent core tester, a model. Release 0.2 has it too.
- **Symptom.** With a leadership transfer about every 30 s, a healthy host is still on probation 75 s after its last delay. It drops traffic in short stalls meanwhile. Nothing is wrongly allowed.
- **Cause.** The log has only the probation itself. `Probation::quiet_since` is in the leader's memory, so each leader counts from its own start.
- **Fix.** Every voter notes on its own clock when it applies a host's `SetProbation`, and a new leader counts from there. The leader logs the same command again
  after a further delay, at most every 10 s. So no format changes, and a node of release 0.3 can apply the entries.
- **Cost.** One entry in 10 s for each stalling host on probation. A leader that has just restarted, or loaded a snapshot, counts from then.
- **Rejected,** by reading:
  - Counting from the start of the probation, or ending it at an election, releases a host that still stalls. It then delays other hosts' changes for another 3 s after each election.
  - The host's floor in the log has no time, and also rises for delays that do not count.
  - Logging the end on the request clock needs a new field, and that clock advances only with clients' writes.
- **Case.** `elections_prolong_probation`. **Test.** `elections_neither_prolong_the_probation_*` in the simulation.
