# An address from the host's DHCP client kept every port detached after a restart

- **Found by** an independent tester, a model.
- **Symptom.** dhcpcd gave each uplink an address in 169.254.0.0/16, and the next agent refused them all.
- **Cause.** A reattachment repeated the checks for an interface that the host uses.
- **Fix.** Those checks apply only to an interface that the port does not have yet, in `port plug` too. The manual names the
  interfaces for deny lists.
- **Rejected.** Exempting only that prefix: a real lease has the same effect.
- **Tests.** Case: `link_local_address_blocks_port_return`, also with `--crash`.
- **Cost.** None.
