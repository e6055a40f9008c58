# A reload changed a host's listed zone, but not its witnesses

**Found by** an independent tester, a model.

**Symptom.** The host was listed in zone b, and dropped all traffic when b was cut off, because its session still used zone a's witnesses.

**Cause.** A session is bound when it opens, and the zone was no fixed setting of a takeover.

**Fix.** The successor states its zone, and a predecessor whose session is bound to another refuses. Without zone witnesses a reload may still change the zone.
A predecessor of 0.4 does not check, and its state does not name the session's zone, so the one reload that upgrades it must not change `--zone`.

**Rejected.** Adding the zone to the text of the fixed settings: 0.4 compares that text, and would refuse every successor with a zone.

**Tests.** The case `reload_changes_listed_zone_but_not_witnesses`.

**Cost.** One extension field of the request. With zone witnesses, a change of zone needs a restart.
