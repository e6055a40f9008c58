# A replaced certificate renewed again after `host remove`

**Found by** the independent tester of leads, a model.

**Symptom.** A removed host's earlier certificate was renewed, and the serial to revoke was no longer listed.

**Cause.** `RemoveHost` deleted the record against which an earlier certificate is recognized.

**Fix.** From feature level 3, the record stays.

**Tests.** `removed_host_keeps_the_record_of_its_certificate`.

**Cases.** `replaced_certificate_renews_after_host_remove`.

**Cost.** A removed host's certificate becomes overdue unless it is revoked.
