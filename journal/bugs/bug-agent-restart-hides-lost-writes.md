# An agent's restart hid the writes that a restore lost

- **Found by** the developer of the reconciliation fixes, a model, from reading.
- **Symptom.** An agent restarted between a restore and `cluster reconcile`. The command named the host as unreported, and a lost
  quarantine of its VM was neither listed nor applied.
- **Cause.** What a host held at the end of a history was only in the agent's memory.
- **Fix.** As soon as it hears of a later history, the agent writes those views to `final-views` in its data directory. A new process
  uses them only in that same history. After a further restore that the agent did not see, they may be outdated, so
  the host is unreported.
- **Test.** `restarted_agent_reports_what_it_held_before_the_restore_unless_it_missed_the_end_of_a_history`. Case:
  `agent_restart_hides_lost_writes_from_reconcile`.
- **Cost.** One file on a host that has seen a restore, written off the event thread at each start.
- **Limit.** An agent that ends before it hears of the restore has no view. Keeping one would need a disk write for every change. The
  host is unreported, and the command exits with 1.
