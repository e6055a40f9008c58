# A takeover lost the fragments that a port held

**Found by** reading, by a model.

**Symptom.** A fragment that waited for its first fragment during a takeover was never delivered or counted.

**Cause.** Only deferred and queued frames went to the backlog.

**Fix.** Held fragments go there first. A successor of release 0.2 gets no backlog, and still loses them.

**Test.** `a_fragment_that_is_held_at_a_takeover_follows_its_first_fragment`. **Cost.** Such a fragment can wait for one more second.
