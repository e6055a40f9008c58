# A certificate from a fast clock blocked its replacement's renewal

**Found by** the second independent operator tester, a model.

**Symptom.** After the issuer's clock stepped back, the leader took the old certificate for the replacement of the new one, which then expired.

**Cause.** The store orders a node's certificates by their issuance time, which came from the wall clock alone.

**Fix.** A certificate that replaces a file starts after it. Ignoring a revoked record was rejected: a replaced certificate could then renew again, as after `host remove`. An issuance into another directory does not see the old file, and still depends on the clock.

**Tests.** `replacement_is_issued_later_than_a_certificate_from_a_fast_clock`.

**Cases.** `issuer_clock_step_blocks_renewal`.

**Cost.** None.
