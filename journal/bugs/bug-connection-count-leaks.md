# A new tenant read the previous tenant's connection count

**Found by** an independent tester of the fixes to writes, a model.

**Symptom.** After a change of tenant, a migration, a takeover or a restart brought `connections` back from 0 to the previous tenant's 37.

**Cause.** Only a baseline in one process's memory capped the count, while the entries moved on.

**Fix.** A change of tenant marks the present entries, which the count leaves out. The mark is in the table's file and in its records. The table's label names the tenant, so the next process notices a change that it was stopped for.

**Tests.** `connections_of_a_former_tenant_stay_marked_in_a_copy_until_they_expire`. Case: `connection_count_leaks_after_tenant_change`, also with `--restart` and `--stopped`.

**Cost.** One pass over the table at a change of tenant. A connection that the new tenant continues is not counted. Release 0.2 drops the mark.
