# A rolling restart outran the replay of the log

**Found by** the independent store tester, a model. A restart by the manual stopped the store for 13 to 20 s.

**Cause.** `/readyz`, `raft_is_admitted` and the choice of a successor ignored the applied index.

**Fix.** A node is ready only after one read barrier since its start. Before a transfer, the leader asks the successor for its applied index, and tries the next voter if it lags by over 1 s.
A replaying voter campaigns one election timeout after the others. Voting does not wait.

**Tests.** `a_voter_that_replays_its_log_has_not_caught_up_and_is_no_successor`. Case: `rolling_restart_outruns_log_replay`.

**Cost.** One more connection for each transfer. A successor of release 0.2 cannot be asked.
