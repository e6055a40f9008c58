# `port list` showed an open port without a lease

**Found by** the independent tester of the clients, a model.

**Symptom.** `drop_reason` was null while the expired lease dropped every frame.

**Cause.** The reason came from the gate alone.

**Fix.** It is now `lease_expired` then.

**Test.** `port_shows_an_expired_lease`. Case: `port_list_shows_open_without_lease`.

**Cost.** None.
