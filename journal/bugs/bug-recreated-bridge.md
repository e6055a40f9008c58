# A port without a bridge stayed `open`, and led to the host's stack

- **Found by** an independent tester, a model.
- **Symptom.** After `ifdown br0; ifup br0` the guest had no network, no alert could fire, and what its rules allowed reached the
  host's management address.
- **Cause.** Nothing looked at the uplink's peer after the plug, and a peer without a master is an ordinary interface of the host.
- **Fix.** The peer has ARP and IPv6 off and `rp_filter` on, so the host ignores its frames. The port is `port_down` while the
  peer is in no bridge or the bridge is down. The agent adds the peer, with its flags, to a new Linux bridge of the same name; see
  [the supervision of ports](../port-supervision.md).
- **Rejected.** A filter on the peer, which cannot see whether that has a master. Adding the peer to a bridge that filters VLANs,
  where it would join the default VLAN.
- **Tests.** Cases: `recreated_bridge_leaves_port_open` and `changed_port_is_not_repaired`.
- **Cost.** None. The agent [keeps the peer's three settings](bug-peer-settings-unsupervised.md).
