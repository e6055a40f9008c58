# A successor failed after its commit point

**Found by** the independent tester of earlier leads, a model.

**Symptom.** Near its descriptor limit, the successor exited 10 s after its predecessor had, or never served `agent.sock`.

**Cause.** The listeners were opened after the commit point, and a failure was fatal or final.

**Fix.** The successor holds 32 spare descriptors until the commit point, and fails before it if it cannot. Afterwards no error ends it: the listeners
and the local API are retried, and a port that cannot be resumed is attached again.

**Test.** `successor_without_enough_descriptors_fails_before_it_has_acted_or_else_serves`. Case: `successor_fails_after_commit_point`.

**Cost.** A takeover needs 32 more descriptors.
