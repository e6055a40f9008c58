# A new history ignored a recorded witness set

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** After a disk loss and `store init --from-data-directory`, a cut-off host kept renewing at a set that a reachable host had recorded, and a revocation got a false `200 enforced`.
- **Cause.** A record counted only if its revision exceeded the source's, and the stopped log had reused the lost revisions.
- **Fix.** Every recorded set counts, whatever its revision, and also after the attestation of the restore.
- **Test.** `a_restore_waits_for_a_reported_set_unless_its_source_accounts_for_it`.
- **Case.** `new_history_ignores_recorded_witness_set`, which now also passes a mistaken `--confirm-stopped`.
- **Cost.** A host whose record lists a set that was retired long ago suspends a restore until an operator attests that set.
