# A port took the interface below the host's VLAN

- **Found by** the independent tester of the clients and connectors, a model. Release 0.2 has it too.
- **Symptom.** `port attach` accepted an uplink whose upper interface had the host's address. The host lost its network, also after `port detach`.
- **Cause.** The check read only the interface's own addresses and master, but the ingress filter also drops the frames of every interface above it.
- **Fix.** A new port is refused if another interface names one of its interfaces as its `link`, unless the two are peers.
- **Test.** `an_interface_below_another_is_refused_and_a_peer_is_not`. Case: `attach_accepts_lower_interface_of_host`.
- **Cost.** One more run of `ip` for each new port. An upper interface in another network namespace is not seen.
