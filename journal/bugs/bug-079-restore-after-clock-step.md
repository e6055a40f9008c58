# A restore after a step of the wall clock had to be repeated

- **Found by** an independent tester of faults, a model.
- **Symptom.** One backup was restored twice, and the clock stepped back in between. The second store stopped, and no host returned until the operator restored a third time.
- **Cause.** `store init` takes the history's id from the clock, and cannot know the first restore's id.
- **Fix.** A restored history has no session yet, so `RestartHistory` (feature level 3) moves it beyond the position that a node shows. Only the first leader does so, in its first 30 s, which
  has the same effect as a correct clock. Later, the position may be of a restore that has replaced this one, and moving beyond it would stop the cluster in use.
- **Rejected.** Reading the machine's runtime directory in `store init`: a reboot, the usual cause of a step, empties it.
- **Tests.** `a_restore_that_is_starting_moves_beyond_revisions_that_were_issued_before`, `a_restore_with_an_earlier_history_id_raises_the_epochs_by_itself`.
- **Case.** `restore_clock_step`.
- **Cost.** The history's id can differ from the one that `store init` printed. If the first such node connects after 30 s or an election, the store still stops.

A later fix covers [a node that connects after that](bug-late-node-stops-restore.md).
