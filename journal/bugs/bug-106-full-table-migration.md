# Migrating a full table lost the newest connections

**Found by** the independent packet tester, a model.

**Symptom.** Connections that replaced expired entries of a full table during the pre-copy were missing on the target.

**Cause.** The source sent no removal for an entry that expired unchanged, and its copy lives up to an eighth longer. The target reported a failed merge only for the first copy.

**Fix.** Every removal of an exported entry is exported. The target also reports a later failure, on which the source copies the table again.

**Test.** `a_connection_that_replaces_an_expired_one_in_a_full_table_replaces_its_copy`. Case: `migration_of_full_table_loses_new_connections`.

**Cost.** Up to 40 bytes for each exported entry that is removed before the next export.
