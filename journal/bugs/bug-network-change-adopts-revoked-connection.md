# A change of network let an adoption restore a revoked connection

- **Found by** an independent tester, a model.
- **Symptom.** A revoked inbound connection passed again after its NIC had joined the network of another adopting NIC.
- **Cause.** Entries and remembered handshakes had the old NIC's tag.
- **Fix.** A handshake on any NIC counts for every network, and a key with an entry under another tag is not adopted. That also covers an address that moves between NICs.
- **Rejected.** Ending the period at a change of network, which would cut idle permitted connections unreported.
- **Tests.** `revoked_connection_is_not_adopted_on_another_nic_of_the_vm`. Case: `network_change_adopts_revoked_connection`.
- **Cost.** A tracked TCP connection that changes its network during a period is not adopted there, as without an adoption.
