# An abort forgot the rules that the target had forwarded under

**Found by** an independent tester of the fixes to late tables, a model.

**Symptom.** A UDP flow began on a released target, its rule was removed, and the migration was aborted while the table was late. The source forwarded the flow. The fix for cold moves had caused this.

**Cause.** A staged target never counted as a host that may forward, so the source kept no rule version from after the VM's placement.

**Fix.** From the release on, the source keeps every superseded version, until the target's grant ends.

**Tests.** `aborted_source_gets_the_versions_that_its_target_forwarded_under`. Case: `abort_forgets_rules_of_released_target`.

**Cost.** None known.
