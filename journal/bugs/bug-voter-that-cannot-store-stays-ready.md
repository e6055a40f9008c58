# A voter that could store nothing stayed ready, and raised no alert

- **Found by** two independent testers, both models.
- **Symptom.** A follower's disk was stalled, full, or too full for the leader's snapshot. `/readyz` succeeded and no alert fired, so the documented restart of another voter stopped all writes.
  The restarts of the full one raised `EpochwallLeaderUnstable` instead.
- **Cause.** Readiness recorded only that the node had caught up once. No metric had the leader's view, and scrapes between two exits reset each alert's timer. A starting node reported term 0.
- **Fix.** One rule: a voter lags once it has taken over 5 s to store a committed entry, until it stores one in time. The node checks that itself with a read index, and then fails `/readyz` and `raft_is_admitted`.
  The leader checks it for every voter, in `raft_voter_is_lagging`, on which `EpochwallVoterLagging` fires. The first scrape has the log's term.
- **Rejected.** A check for each cause, such as an overdue `fdatasync` or a failed snapshot: it misses a disk that is only too slow. A lag in entries: an idle cluster never reaches it, and a bulk load always does.
- **Tests.** `a_follower_that_stores_nothing_is_reported_by_itself_and_by_its_leader`, `a_voter_lags_until_it_stores_an_entry_in_time` and `the_first_scrape_after_a_restart_has_the_term`.
- **Cases.** `full_follower_stays_ready`, and `voter_with_failed_disk_raises_no_alert`, also with `--stalled`.
- **Cost.** Each voter asks the leader for a read index twice a second.
