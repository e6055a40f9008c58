# An abort was confirmed while the VM was on a third host

- **Found by** the independent API tester, a model.
- **Symptom.** `--abort` printed "open on its source", and only a third host forwarded.
- **Cause.** A placement on any other host was recorded as the abort, so the real abort counted as its repeat.
- **Fix.** At level 3 a placement is refused while a migration is undecided. An abort that such a placement recorded at level 2 is not confirmed.
- **Tests.** `undecided_migration_refuses_placements_and_preparations`, `placement_on_a_third_host_at_level_2_is_not_confirmed_as_an_abort`.
- **Cases.** `abort_confirms_third_host`, which now accepts a refusal of its placement.
- **Cost.** A cold move of a migrating VM takes an abort first. The abort need not be waited for.
