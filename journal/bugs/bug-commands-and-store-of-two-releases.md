# New commands failed half-way against a store of 0.2

- **Found by** the independent tester of the migration and takeover fixes, a model.
- **Symptom.** `host evacuate` cordoned its source and moved nothing, or moved the VMs and exited with 4. A failed hook was not aborted.
- **Cause.** The fixes of bugs 32, 89 and 90 use request fields that 0.2 refuses.
- **Fix.** `host evacuate`, and `vm migrate` with a hook or QEMU, first read the feature level, and refuse below 3. A refusal in an evacuation's final check no longer exits with 4. Not changed: the commands of 0.2 fail, before any write, while a host's state or applied revision is unknown. Shown as `silent`, a running host would lose its VMs to `--cold`; shown as `live`, a dead one would receive them.
- **Test.** `check_new_commands` in `scripts/check_rolling_upgrade.py`, which needs a released store.
- **Case.** `clients_and_stores_of_two_releases`, also with `--previous-client`. The tester's version required success in both directions; this one also accepts a refusal that changes nothing.
- **Cost.** One more read. A QEMU migration that is repeated during a store outage starts up to 2 s later.
