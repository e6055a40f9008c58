# `vm explain` said forward for a flow that its uncertain origin had cut

**Found by** the independent client tester, a model.

**Symptom.** After a cold move and the removal of an ingress rule, the port dropped a UDP flow, and `explain` said that it passed.

**Cause.** The host answered only by the entry's recorded origin.

**Fix.** The host reports an uncertain entry, and a missing one of a late table, as a revoked connection whenever the rules deny the other side's first packet.

**Tests.** `a_query_finds_the_drops_that_an_uncertain_origin_causes`. Case: `explain_ignores_uncertain_origin`.

**Cost.** None. In the denied direction, `explain` names the missing rule and not `connection_revoked`.
