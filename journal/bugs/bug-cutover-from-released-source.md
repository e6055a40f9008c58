# A cutover from a host of release 0.1 stopped the VM's traffic

- **Found by** reading the journal of the upgrade, by a reviewer, and reproduced by a developer; both are models.
- **Symptom.** During the upgrade, the cutover of a migration that was staged before it was committed, but no gate opened on the target until the source was upgraded. It could no longer be aborted.
- **Cause.** That source never learns of the cutover, and cannot be fenced while the old relays run.
- **Fix.** The cutover waits, and leaves the migration undecided, while its source has not reported and the old relays' witness set is in use. A cutover to an old target already waited.
- **Tests.** `source_awaits_its_upgrade_until_it_reports_beside_inherited_witnesses`.
- **Cases.** `cutover_from_released_source`.
- **Cost.** None after the upgrade. `local release` on an old source is answered by release 0.1's own code, and still stops the traffic.
