# Restarts and takeovers extended idle timeouts

**Found by** the independent packet tester, a model.

**Symptom.** A flow with a timeout of 8 s admitted a packet after 12 s.

**Cause.** Timeouts stopped in the file of a graceful stop, and each export rounded the expiry up again.

**Fix.** A stop now leaves the table's own file, whose times are absolute (bug 104). An export no longer rounds. An entry gets up to 1 s of slack, and only just after it has forwarded a packet on the exporting host. Exact expiries were tried first: every active flow was then part of a takeover's pause. A timeout still pauses between an export and its import, and once in a file that release 0.2 saved.

**Tests.** `moves_extend_an_idle_timeout_once_by_at_most_a_second`.

**Cases.** `restarts_extend_idle_timeouts`.

**Cost.** During a staging, an active flow is exported once a second.
