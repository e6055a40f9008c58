# The first crash after the packaged upgrade lost every connection

**Found by** the independent operator tester, a model.

**Symptom.** After a reload from 0.1 and a later crash, 20 of 20 connections were lost.

**Cause.** A reload keeps the old arguments, so the tables were in the default directory. The new unit starts the agent with another `--runtime-directory`.

**Fix.** An agent records its runtime directory in its data directory. The next one also imports from there and from the default, and then removes those files.

**Test.** `start_with_another_runtime_directory_finds_the_tables_of_a_crash`. Case: `first_crash_after_upgrade_loses_connections`.

**Cost.** None.
