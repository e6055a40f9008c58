# The first start under the hook failed after an adoption on Open vSwitch

- **Found by** an independent tester, a model.
- **Symptom.** The hook failed with "the NIC was plugged with --iface-id", and a second start worked. Release 0.4 did not fail.
- **Cause.** The hook unplugged a port whose TAP was deleted only if the new TAP had another name, and `port plug` refuses to drop
  an earlier option.
- **Fix.** The hook unplugs every port of the NIC whose TAP is deleted, before libvirt creates the new one.
- **Rejected.** Keeping the earlier options, which the next start would lose anyway.
- **Tests.** Case: `adopted_domain_fails_first_start`.
- **Cost.** A `--vlan` of the adoption ends at the first start under the hook, instead of at the second as in release 0.4.
