# After a cold move, a rule's removal dropped new UDP flows

**Found by** an independent tester of the connection fixes, a model.

**Symptom.** For 180 s after a dead host's VM was placed elsewhere, the removal of a broad ingress rule dropped the guest's DNS queries. The fix for late tables had caused this.

**Cause.** Every superseded rule version counted as one under which the previous host may have opened connections.

**Fix.** A cold move keeps no version, because its guest continues no connection. A live migration keeps only the versions up to the revision at which the other hosts' grants ended.

**Tests.** `table_of_a_cold_move_gets_no_earlier_version`, `late_table_gets_no_version_from_after_its_source_lost_the_grant`. Case: `cold_move_blocks_new_udp_flows`.

**Cost.** A target that has no record of the staging takes the migration for a cold move.
