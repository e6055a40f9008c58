# A reload revived a forgotten port

**Found by** the independent migration tester, a model.

**Symptom.** After a failed reattachment and a reload, the port was listed, `port attach` succeeded, and nothing passed.

**Cause.** The successor trusted `ports.json`, which still had the port.

**Fix.** After a takeover, as at a start, each recorded port that the datapath lacks is attached again, or forgotten if its interfaces are gone.
Until then `port list` shows it as not attached, and `port attach` attaches it.

**Test.** `reload_attaches_or_forgets_a_recorded_port_that_the_predecessor_lacked`. Case: `reload_revives_forgotten_port`.

**Cost.** None.
