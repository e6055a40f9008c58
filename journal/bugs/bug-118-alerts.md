# Alerts cleared or never fired

**Found by** the independent operator tester, a model. No critical alert fired for a cut-off agent that had restarted, and none at all for cut-off witnesses. That for a dead host cleared after a rolling restart.

**Cause.** An agent without a session knows no VMs, and the alert required some. A witness without links still counted as active. A host of which no witness knew a renewal had a silence of 0.

**Fix.** `EpochwallHostWithoutLease` also holds while `agent_has_session` is 0. `witness_is_active` needs a link to a store node. `leader_silent_hosts` follows the host's state.

**Tests.** `alerts::*`. Cases: `cut_off_witnesses_raise_no_alert`, `dead_host_alert_clears_after_rolling_restart`, and `restarted_agent_hides_outage_from_alerts`, which now evaluates the expression in the alerts file.

**Cost.** `EpochwallWitnessInactive` also fires during a store outage.
