# One small MTU lowered the bridge and all later ports

- **Found by** an independent tester, a model.
- **Symptom.** After one plug with `--mtu 1400`, later ports lost each full-size datagram in the state `open`.
- **Cause.** The bridge's end of the pair got the small MTU, and a bridge takes the lowest of its members.
- **Fix.** That end keeps at least the bridge's MTU.
- **Rejected.** Refusing the option, which tunnels need.
- **Tests.** Case: `small_mtu_port_lowers_later_ports`.
- **Cost.** None.
