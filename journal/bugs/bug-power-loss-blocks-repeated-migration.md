# A repeated migration got 410 for ever after a power loss

- **Found by** the independent tester of the recovery and migration fixes, a model. The fix for uncommitted tails caused it.
- **Symptom.** `vm migrate --hook` could not continue a staging that had survived in the skipped range. The QEMU driver and `--remove-nics` had the same wait.
- **Cause.** They read an epoch or a version from the store, and asked `/v1/changes`, which cannot tell it from a lost write's.
- **Fix.** A [version that the store shows](bug-lost-version-matches-surviving-write.md) is never in the range, so any caller can read the resource and wait for that. A staging that names its own skipped epoch as
  `expected_epoch` changes nothing, and waits. `Client::wait_for_staging` does that for both drivers.
- **Tests.** cli `a_migration_whose_staging_a_recovery_has_skipped_is_continued`. Case: `power_loss_blocks_repeated_migration`.
- **Cost.** Two more requests in that repeat.
