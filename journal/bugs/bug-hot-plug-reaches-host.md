# A hot-plugged NIC reached the host's stack

- **Found by** an independent tester, a model.
- **Symptom.** Without the script, as under Nova, the guest's denied segments reached the host and its routes in 8 of 10 hot-plugs
  on a busy host, and for as long as the service was down.
- **Cause.** libvirt sets the TAP up and passes it to QEMU before any other program learns of it. The service then plugged first,
  behind the host's one lock, and set the TAP down only after a failure.
- **Fix.** Rules of nftables exist beforehand; see [the isolation of new TAPs](../new-taps.md). The service sets the TAP down
  before any wait, and a plug releases the lock before it waits for the carrier.
- **Rejected.** See that file.
- **Tests.** Cases: `hot_plugged_nic_reaches_host_stack`, also with `--service-down`, and `new_tap_reaches_host_stack`.
- **Cost.** The package depends on nftables. A routed TAP of another program needs an address or an interface group. Each frame
  through a Linux bridge of a libvirt host takes about 0.3 µs longer.
