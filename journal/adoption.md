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

## Guesses (0.5)

A single allowed origin is still a guess: an allow-all egress rule also matches the replies of an inbound connection without a rule.

| Option | Result |
|---|---|
| Take the lower port for the server's | Rejected as a filter. It would cut permitted connections from 900 to 2049, and still hides 50051 with a client behind a NAT. It only picks the direction in which a connection without any rule is shown |
| Give every adopted connection both origins | Rejected. Each would need a rule for its replies, so `enforce` would cut nearly all |
| Report guesses as `would_drop` | Rejected. That verdict means that `enforce` cuts the flow, and `check_adoption.py` holds it to that |
| **A third kind of origin: its own rule, and no `deny` for the other** | Chosen, with an `allow` record whose reason is `unknown_opener` |

Such an entry needs both directions searched after every change, which the flow cache's marking by first packets cannot do. So the kernel forwards no adopted connection.
Its bit pattern was unused, and release 0.4 reads it as both origins, which can only drop.

A connection without any rule gets an entry in observe mode. We first thought of letting an assumed origin flip to whichever side gains a rule; the older model's
sequence "remove the true rule, add the reverse one" shows why not. Only a connection that has never had a rule may choose, and only until observe mode first ends.
That set of keys is in one process. Without it the entry needs both rules, and is reported as `would_drop`.

## Costs and checks

The cost is that a catch-all `deny` prevents adoption, and that a connection with both origins needs both rules for its life.
The cluster's simulation has no packets, so the datapath's property test stands in for it, and `scripts/check_adoption.py` has real guests.

The history check attaches a vhost-user port on sockets that nobody opens, which needs no root, and its probes then share that port's table. The load's own VMs are probed from the moment of their placement,
so no port of theirs would be the first. Separate VMs with a judge of their own were simpler than pausing those probes. They cover TCP under `enforce`.
