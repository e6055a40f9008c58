# Unknown witnesses kept a host forwarding after a restore

- **Found by** the restore model (see [lost-history.md](../lost-history.md)), and shown on real processes by the independent tester of known issues, a model.
- **Symptom.** A host and a witness set joined after the backup, or on a second site, and were cut off. The restored store served, two hosts forwarded one VM, and a revocation got a false `200 enforced`.
- **Cause.** The leader retired the unlisted set by itself once every host of the backup had returned with a record. A record can be stale, and the second site leaves no trace on the first.
- **Fix.** Only an operator's attestation retires the unlisted set (`leader/unlisted_sets.rs`). Because it is now routine, it no longer overrides a check: a silent store node, a recorded set and
  absent hosts each need their own attestation. The last two are leader state, so no format changed.
- **Rejected.** Making `--confirm-stopped` mandatory as it was: it switched off all three checks.
- **Tests.** `a_faultless_restore_waits_for_an_attestation`, `restore_waits_for_an_attestation_although_no_record_shows_the_unlisted_set`, `an_attestation_does_not_cover_a_silent_store_node_that_it_does_not_name`.
- **Cases.** `restore_misses_later_witnesses`, `restore_misses_second_site`.
- **Cost.** Every restore needs one more flag, and suspends for 30 s instead of 5 s. A dead host or a recorded set that is gone costs one more command. A false attestation that no node can contradict remains unsafe; the model shows that no rule detects it.
