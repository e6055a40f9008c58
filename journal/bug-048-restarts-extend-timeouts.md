# Restarts and takeovers extended idle timeouts

**Found by** the independent packet tester, a model.

**Symptom.** A flow with a timeout of 8 s admitted a packet after 12 s.

**Cause.** Timeouts stopped in the file of a graceful stop, and each export rounded the expiry up again.

**Fix.** A stop now leaves the table's own file, whose times are absolute (bug 104). An export has the exact expiry, and an entry is exported again when a packet changes it. A timeout still pauses between an export and its import, and once in a file that release 0.2 saved.

**Tests.** `a_move_never_extends_an_idle_timeout`.

**Cases.** `restarts_extend_idle_timeouts`.

**Cost.** The repeated exports of bug 44.
