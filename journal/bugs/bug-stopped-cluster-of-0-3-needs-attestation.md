# A stopped cluster of release 0.3 did not start without an attestation

- **Found by** an independent tester, a model.
- **Symptom.** `dev down` with 0.3 and `dev up` with 0.4 failed after 60 s. The leader waited for `cluster fence-witnesses`. A reboot of the voters during the upgrade had the same effect.
- **Cause.** Without marks the start is a recovery, and a log of 0.3 has open witness slots. `check_stored_data.py` kept the marks, and had no witnesses.
- **Fix.** Release 0.3 installed a set only after [a majority of the hosts](bug-total-rollback-forgets-witness-set.md) had learned of it. So a log that it wrote last needs no attestation once
  a majority of each listed set, every host with a session, and half of all hosts have returned without proving a loss. That is stricter than the recovery of 0.3, which did not wait for every session.
  A log without hosts still needs the attestation: an independent tester, a model, showed that the first fix let such images acknowledge a revocation beside a cut-off host (`image_of_0_3_hides_cut_off_host`).
- **Rejected.** A record of the clean stop: 0.3 wrote none, and images are usually taken after a clean stop. The witnesses' own records: they have restarted, and lost entries may have replaced all of them.
  The same rule for open slots at feature level 4: such a leader installs a set without telling any host first.
- **Tests.** `hosts_that_return_replace_the_attestation_only_for_a_log_from_before_slots`, and `check_stored_data.py`, which now has three witnesses and deletes the marks.
- **Case.** `stopped_cluster_of_0_3_serves_no_host`.
- **Cost.** A rollback of every voter to images of 0.3 or earlier has the limit that 0.3 stated: a later witness set goes unnoticed if no returning host knows of a lost entry. 0.4 had closed that with the attestation.
