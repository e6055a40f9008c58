# Verdicts on the known issues of ports and libvirt

| Issue | Verdict |
|---|---|
| A NIC that is hot-plugged without the script, as Nova does, reaches the host's stack and its routes until the service plugs it, or while that is down | **Fixed** by [rules that exist before the TAP](../new-taps.md). Cases: `hot_plugged_nic_reaches_host_stack`, `new_tap_reaches_host_stack` |
| A hot-plugged interface of another type than `ethernet` is connected without a filter until the service sets it down | **Fixed for the types `bridge` and `network` on a Linux bridge with libvirt's own TAP name,** from the first frame and without the service. The other types were never disabled at all, and [now are](bug-hot-plugged-user-nic.md), [`vhostuser` too](bug-hot-plugged-vhost-user-nic.md). **For `user`, `vhostuser`, `vdpa` and `hostdev` the window remains,** and for `vhostuser` it returns at each reconnection of the back end: libvirt's QEMU hook does not run for a hot-plug, and their frames cross no interface of the host's kernel. **For a named TAP on a bridge, a macvtap and a member of Open vSwitch the window is open, and a fix may exist:** libvirt's network hook can refuse the hot-plug of the type `network`, and rules could match libvirt's TAPs by their MAC address. Neither is built. It takes the right to change a domain, which can also mark it `unfiltered` |
| A TAP that is up before `port attach` is unfiltered until then | **Fixed on a libvirt host,** by the same rules, unless the TAP is exempt from them, and absent with `port plug`, which creates the TAP down. **Elsewhere no fix can exist in the agent:** before the command, nothing says that the interface is a guest's, or that it is not the host's own path to the store. The command warns. Case: `tap_is_exposed_before_attachment` |
