# A hot-plugged vhost-user NIC was never disabled

- **Found by** an independent tester, a model.
- **Symptom.** A guest reached a denied port through `<interface type='vhostuser'>` for as long as it ran.
- **Cause.** libvirt 9.0 refuses `domif-setlink` for that type. The service also trusted libvirt's record of the link, but QEMU
  raises the link whenever the back end reconnects.
- **Fix.** The service repeats QEMU's `set_link` at each check, for every NIC without an interface in the kernel. **Frames still
  pass from the hot-plug, and from each reconnection, until the next check;** an idle domain has one every 5 s.
- **Rejected.** `netdev_del`, not tried: libvirt would not know of it, and its later detachment deletes the same back end.
  Detaching the NIC, which needs the guest's cooperation.
- **Tests.** Case: `hot_plugged_vhost_user_nic_stays_unfiltered`, also with `--reconnect`.
- **Cost.** One `virsh` process at each check while such a NIC exists. libvirt logs the taint `custom-monitor`, and shows the link
  as up.
