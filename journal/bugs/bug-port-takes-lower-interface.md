# A port took the interface below the host's VLAN

- **Found by** the independent tester of the clients and connectors, a model. Release 0.2 has it too.
- **Symptom.** `port attach` accepted an uplink whose upper interface had the host's address. The host lost its network, also after `port detach`.
- **Cause.** The check read only the interface's own addresses and master, but the ingress filter also drops the frames of every interface above it.
- **Fix.** A new port is refused if another interface names one of its interfaces as its `link`, unless the two are peers.
- **Test.** `an_interface_below_another_is_refused_and_a_peer_is_not`. Case: `attach_accepts_lower_interface_of_host`.
- **Cost.** One more run of `ip` for each new port. An upper interface in another network namespace is not seen.

An independent tester of this fix, a model, found two gaps and a regression, all repaired. A repeated attachment skipped the check for a recreated interface (`attach_accepts_recreated_lower_interface`, which only that case covers).
A VXLAN interface names its lower one only in its details (`attach_accepts_lower_interface_of_vxlan`). An unrelated interface whose name or alias `ip` printed unescaped failed every new port
(`unrelated_interface_blocks_attach`). Test: `a_listing_with_unescaped_bytes_*`. An unnumbered interface that only routes lead to is still accepted.

A second tester, a model, found that a VXLAN interface from another network namespace then blocked an unrelated port with its lower interface's index (`foreign_vxlan_blocks_attach`). Such an interface is now skipped.
