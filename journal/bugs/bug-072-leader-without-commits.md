# A leader that could commit nothing kept leading

**Found by** the independent store tester, a model. With a stalled disk and one failed link, or an MTU black hole, no write succeeded while a healthy majority ran.

**Cause.** The leader counted heartbeat replies, which use their own link and wait for no disk.

**Fix.** A leader with uncommitted entries steps down when neither its commit index nor a lagging voter has advanced for ten election timeouts (`CommitMonitor`). It then abstains for as long,
because its log is the longest. The timeout grows with the pending request, and doubles at each expiry, so that uniformly slow disks still commit.

**Tests.** `a_leader_that_cannot_commit_steps_down_for_a_majority_that_can`, and those of `commit_monitor`. Case: `leader_without_commits_keeps_leading`, also with `--mtu` and `--five`.

**Cost.** If a majority's disks stall for over 3 s under writes, the leader steps down in vain, and reads stop too until they return.
