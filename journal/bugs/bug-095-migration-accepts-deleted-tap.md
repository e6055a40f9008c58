# `vm migrate` accepted a target port whose TAP was deleted

- **Found by** the independent migration tester, a model.
- **Symptom.** The command exited with 0, and the guest had no network.
- **Cause.** The driver checked only that the port had a record.
- **Fix.** `port list` names a deleted interface in `disconnections`, and the driver refuses a target port that has any.
- **Tests.** `only_an_index_without_an_interface_is_deleted`.
- **Cases.** `migration_accepts_deleted_tap`.
- **Cost.** One `ioctl` for each listed interface.
