# A shorter lease ended healthy hosts' sessions

**Found by** the independent lease tester, a model. `set-lease` barred hosts that a change was waiting for.

**Cause.** Silences that the witnesses had measured against the old lease were compared with the new one.

**Fix.** The fencer compares a silence with the longest lease that a host may still hold (`RecentLeases`). So does a host's state, which after an election assumes the longest lease ever configured.

**Tests.** `shorter_lease_bars_no_host_that_a_change_waits_for`. Case: `shorter_lease_bars_healthy_hosts`.

**Cost.** For one old lease after the change, a dead host counts as silent that much later.
