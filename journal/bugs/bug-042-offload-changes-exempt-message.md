# Offloads changed an exempt DHCP request after its check

**Found by** the independent packet tester, a model.

**Symptom.** A VM without rules sent DHCP messages of another MAC: as a second UDP segment, or through a checksum that was positioned in the client's MAC.

**Cause.** The check of the virtio header protected only the transport header, but an exemption also depends on the payload.

**Fix.** A DHCP message is exempt only without segmentation, and with its checksum in the UDP header. IGMP accepts a deferred checksum only in its own field, as ICMP did.

**Tests.** `a_control_message_that_an_offload_would_change_is_not_exempt`.

**Cases.** `offload_changes_exempt_dhcp_message`.

**Cost.** None for other packets.
