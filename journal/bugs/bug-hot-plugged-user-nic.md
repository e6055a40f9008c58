# A hot-plugged NIC without a TAP was never disabled

- **Found by** an independent tester, a model.
- **Symptom.** A guest reached the host's loopback through `<interface type='user'>` for as long as it ran.
- **Cause.** The service could only set a TAP down.
- **Fix.** It sets the link down with QEMU's `set_link` and the device's alias, and logs an error;
  [libvirt's own command did not suffice](bug-hot-plugged-vhost-user-nic.md). It requests the detachment of a host device, whose link QEMU
  does not control; that was not run, for lack of such a device.
- **Rejected.** Detaching every such NIC, which needs the guest's cooperation. Pausing the guest, which stops its filtered NICs
  too.
- **Tests.** Cases: `hot_plugged_user_nic_stays_unfiltered` and `hot_plugged_nic_shares_mac`.
- **Cost.** None.
