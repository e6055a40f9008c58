# A second restart before the gates reopened lost every connection

**Found by** the independent migration and packet testers, both models.

**Symptom.** SIGTERM, a start, and another stop, crash or takeover before the gate had reopened cut every connection of the host.

**Cause.** The start deleted the saved file and held its tables in a loader thread. A stop saved only the tables of open gates, and a takeover passed none of the others.

**Fix.** A start imports every table into an ordinary table with its own file, and only then removes the old files. The state machine (`agent/tables.rs`) holds these
as orphans until a view claims them, so a stop, a crash and a takeover treat them like any other table. A stop now writes the format of the
runtime directory, whose expiry times are absolute, so the limit of 60 s is gone and idle timeouts keep running. The file of 0.1 and 0.2 is still read.

**Test.** `second_restart_before_the_gate_reopens_keeps_the_connections`. Cases: `second_restart_loses_connections`, `second_restart_loses_saved_connections`.

**Cost.** A stop writes 64 bytes for each connection after the ports have closed; before, most of 23 bytes were written while they were open. A start imports all tables
before it connects, and no longer while it fetches rules. Release 0.2 does not read the new files of a stop.
