# `vm migrate` moved a VM behind a dead uplink

- **Found by** the independent tester of clients and connectors, a model.
- **Symptom.** The exit code was 0 and the guest unreachable, if the target's uplink was down, or was deleted during the copy.
- **Cause.** `disconnections` named only deleted interfaces, and a first run read them only before the copy.
- **Fix.** They also name an interface that is down, and an uplink without a carrier. The driver reads them again before the handoff, and also rolls back if a port was detached.
- **Tests.** `first_run_rolls_back_if_the_port_of_the_target_is_dead_after_the_copy`. The interface's flags need a network namespace, so only the case shows those.
- **Cases.** `migration_accepts_dead_uplink`, also with `--deleted-during-copy`.
- **Cost.** One more request to the target's agent while the VM is paused, limited to 500 ms. A target's interfaces must be up before the migration.
