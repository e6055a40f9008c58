# A project's member removed an operator's quarantine

- **Found by** an independent tester, a model.
- **Symptom.** Setting a port's `device_owner` to `network:other` and back removed its VM's `operator_policies`.
- **Cause.** The driver deleted the VM of a port that was unfiltered or inexpressible, and created it again later.
- **Fix.** A VM exists until its port is deleted. While the port is unfiltered or inexpressible, the VM has no grants.
- **Rejected.** Refusing the change for a bound port: a member can detach the port first, and adding a port to a router makes the same change.
- **Tests.** `test_vm_keeps_its_operator_policies_and_its_host_while_its_port_exists`.
- **Case.** `project_member_removes_operator_policy`.
- **Cost.** A port that has become a router's keeps an unused VM.
