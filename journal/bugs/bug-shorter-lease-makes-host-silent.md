# A shorter lease made running hosts silent

- **Found by** the independent tester of the migration and takeover fixes, a model.
- **Symptom.** Just after `cluster set-lease`, healthy hosts were `silent`, and `host evacuate --cold` took a running VM's gate.
- **Cause.** The silence was compared with the new lease, not with the one that the host held.
- **Fix.** That of bug 80: the limit is the longest lease that a host may still hold.
- **Test.** `shorter_lease_makes_no_running_host_silent`.
- **Case.** `shorter_lease_makes_running_host_silent`.
- **Cost.** For one old lease after the change, a dead host is not yet `silent`.
