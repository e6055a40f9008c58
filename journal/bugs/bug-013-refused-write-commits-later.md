# A refused write was committed later

- **Found by** the history check of release 0.2, in part; shown on real processes by the independent API tester and the tester of
  known bugs, both models.
- **Symptom.** A paused follower held one attempt, and another with the same key got 422. The follower resumed, and the write
  reopened a revoked port. One `policy delete` could exit with 4 and delete the policy.
- **Cause.** The log stored only accepted keys.
- **Fix.** At level 3 the log stores a refusal's status and code under the key and the request's fingerprint, in a table of its
  own. A refusal that a handler decides without the log is stored by a `Refuse` entry before it is answered. Such answers have
  `is_final`. Refusals after which the same key is repeated (424, `fence-pending`, a moved base) are not stored and not final; see
  bug 14. The last 1,024 messages are kept outside the snapshot, so that a hedged request still learns its reason.
- **Rejected.** Binding the key alone: a client could then not correct a pipelined write without renaming it in its successor.
- **Tests.** `late_attempt_at_a_refused_request_changes_nothing` and its neighbors, and
  `refusal_holds_for_every_later_attempt_with_its_key`. The simulation's oracle fails if a refused key is accepted, and the random
  runs must contain such attempts. `epochwall check` sends them too. Cases: `refused_write_commits_later`, `refused_cli_write_commits_late`.
- **Cost.** Trying a refused request again needs a new key. Up to 100,000 refusals in memory and in snapshots, and one entry for
  each refusal of a handler.
