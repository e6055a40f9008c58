# A table file that could not be removed kept its connections

**Found by** a model that read the code. A unit test confirmed it; it was not shown on real processes.

**Symptom.** After a failed rename or removal in the runtime directory, a later process could import connections that had ended elsewhere.

**Cause.** The failure was only logged.

**Fix.** A table that is dropped without a path empties its file through its own descriptor, if a directory still has it.

**Tests.** `a_dropped_table_empties_a_file_that_it_should_have_removed_and_keeps_any_other`.

**Cases.** None.

**Cost.** One `fstat` for each dropped table.
