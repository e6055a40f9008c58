# Observe mode and adoption

**Observe mode** changes the outcome inside the one function that classifies, so entries, revocation records, the flow cache and the flow log need no mode of their own.
An observed flow has an ordinary entry, and leaving the mode is a revocation like any other. We first gave no entry to an observed reply of a stateless flow;
the lossless-table test found a sequence in which that admitted a packet that a complete table drops.

**Adoption** cannot learn who opened a connection.

| Option | Result |
|---|---|
| Treat the first packet's sender as the opener, as Linux's `nf_conntrack_tcp_loose` does | Rejected. With the usual allow-all egress, a revoked inbound connection returns as outbound |
| Import the host's conntrack table | Rejected. A plain bridge has none |
| **Every origin that the rules at the attachment allow, and the current rule of each** | Chosen. A revocation cuts the connection whichever origin is true |

The rules are fixed at the attachment so that removing an ingress rule cannot turn a connection into an outbound one. Whatever could make the table forget a
revoked connection ends the period: an eviction, a restart, a migration. That keeps adoption out of saved tables and transfers.

The cost is that a catch-all `deny` prevents adoption, and that a connection with both origins needs both rules for its life.
The cluster's simulation has no packets, so the datapath's property test stands in for it, and `scripts/check_adoption.py` has real guests.

The history check attaches a vhost-user port on sockets that nobody opens, which needs no root, and its probes then share that port's table. The load's own VMs are probed from the moment of their placement,
so no port of theirs would be the first. Separate VMs with a judge of their own were simpler than pausing those probes. They cover TCP under `enforce`.
