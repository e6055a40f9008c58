# A host that rebooted during the upgrade from 0.1 stayed down

**Found by** the independent operator tester, a model.

**Symptom.** An upgraded host that rebooted got no session until every other host was upgraded.

**Cause.** Its earlier session had to expire, and every fence needed a majority of the old relays, which answer none.

**Fix.** A session that was opened after those relays left the view, or has stated a revision from after that, belongs to an upgraded agent, which cannot renew
there. One lease after the leader has seen that, the session's fences omit the old relays. The successor's check before a takeover claims revision 0, so it proves nothing.

A host that reboots before its takeover still needs `host fence`: nothing but the old relays can show that its old agent is gone.

**Test.** `inherited_relays_delay_the_expiry_of_an_upgraded_host_by_one_lease`. Case: `host_reboot_during_upgrade_stays_down`.

**Cost.** None.
