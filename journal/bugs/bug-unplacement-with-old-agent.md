# An agent or relay of 0.3 ignores the gap of an unplacement

**Found by** an independent tester, a model.

**Symptom.** During an upgrade from 0.3, a VM was unplaced and placed again, and a revoked UDP flow resumed.

**Cause.** The gap travels in an extension of the view. The request needed level 4 only of the store.

**Fix.** The request needs level 4 of every agent and relay, like the other writes that 0.3 cannot enforce.

**Rejected.** Refusing it only for the VM's host: the next placement can be on any.

**Tests.** The case runs with release 0.3. Case: `unplacing_during_upgrade_resumes_revoked_flow`.

**Cost.** `unplace` gets 409 `upgrade-required` until every agent has at least 0.4, and then bars 0.3.
