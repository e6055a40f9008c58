# Restarts during a staged migration lost connections

**Found by** the independent migration and packet testers, both models.

**Symptom.** A graceful restart of the source, the target or both lost the newest connections, or all of them.

**Cause.** A saved table was restored only at the same epoch, and a recovery or an abort issues a new one. The stop consumed the changes that the target
needed, saved no staged copy, and a new session admitted no late table.

**Fix.**
- Every table has a label, kept beside its file: the epoch, the VM's specification version, the hosts whose tables are awaited, and any unconfirmed handoff.
- A table of an ended session passes to a new epoch if the specification version is the same. A deletion changes that version, so a reused id never matches.
  A staged grant at another epoch starts empty, because its source sends everything.
- Such a table is kept for 60 s while the view lacks its VM, as it does until the source is recovered.
- A stopping source first sends its last changes, and waits up to 250 ms for the target to merge them.

If both the specification and the epoch change while the source's agent is down, it cannot tell that from a reused id, and only the target's copy returns.
Closing that needs the VM's creation revision in the log and in the views, which changes the snapshot and the agent's service.

**Tests.** `tables.rs` and `12-tables.toml` in the simulation, whose agents now keep their tables through crashes and stops, so that the oracle checks reused ids
there too. `source_that_restarts_while_its_target_is_down_keeps_the_connections_at_its_new_epoch`. Cases: `graceful_restart_in_migration_loses_connections`,
`source_restart_while_staged_loses_connections`.

**Cost.** Up to 250 ms more for the stop of a source whose target does not answer. A VM that is moved away and back while the agent is down gets its old entries again.

A VM that was also edited meanwhile [lost them too](bug-edited-vm-loses-connections.md).
