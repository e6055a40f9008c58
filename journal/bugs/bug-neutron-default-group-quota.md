# A project's first port bypassed the quota check

- **Found by** an independent tester, a model.
- **Symptom.** With no room in the quota for the default group, a port's creation got 503 instead of 409, and each repeat stored another port.
- **Cause.** A default group is left to the worker and was not counted, and the port that joined it counted nothing.
- **Fix.** When a port joins a group that has never been enforced, the check counts what the store lacks of that group.
- **Rejected.** Counting it when it is created: a read creates it too. Counting the whole group: the worker can write it meanwhile, which would count it twice.
- **Tests.** `test_first_port_counts_its_default_group`.
- **Case.** `default_group_bypasses_quota_check`.
- **Cost.** Two more reads of the store for such a port. The default group itself stays pending until the quota has room.
