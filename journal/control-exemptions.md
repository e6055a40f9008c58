# What passes without a rule

Any payload between the DHCP ports passed an operator's deny-all, to any address. So did neighbor discovery with hop limit 255 from the guest,
which routers forward like any packet, MLD from a link-local source, ARP with any trailer, and later fragments of all but ARP and discovery.
Now a message must be whole, well-formed and confined to the link. Three legitimate exchanges do not show from one packet that they are.

| Exchange | Rejected | Chosen |
|---|---|---|
| A DHCPv4 offer by unicast, from an undeclared server | Requiring `dhcp_servers` leaves existing guests without an address. The transaction id alone lets a guest agree on one with a remote host | The id of an exempt request in the last 60 s, from the same /16 |
| Discovery with a neighbor's global address | Link scope alone breaks IPv6. The VM's /64 alone breaks routers in another prefix | The /64, or a sender of discovery with hop limit 255 |
| A random link-local address | Accepting all of fe80::/10 lets a guest pose as the router. Learning it from duplicate address detection needs state that migrates, and a guest can send a probe that nobody receives | Configuration messages only, and cache-writing ones only to known routers and servers |

All three use a small history that fails closed, so it need not migrate. What remains: a guest can claim another node's random link-local
address at a router, unless its VM declares a link-local address.

With dnsmasq, udhcpc, dhclient and a Linux guest in `addrgenmode random` under a deny-all, the guest got both leases and a SLAAC address, a
snooping bridge learned its IGMPv2 and IGMPv3 groups, and the port dropped nothing. In a first run dnsmasq sent its first advertisement from a
global address, and the guest's neighbor advertisements were dropped until a valid one arrived. The same delay follows a migration.

## The destination check

It reuses the reasons `spoofed_mac` and `spoofed_address`, which are counted by direction, so that readers of the probe port meet no new number.

## Explaining

`vm explain` has only a header. A second description of the checks would drift, so it builds sample packets and runs the port's code on them:
well-formed and not, with an empty history and a primed one. A sample with the opposite verdict becomes a stated exception. A test compares
predictions with a new port and a used one, and found one missing exception: a source address that the port knows as a router's.
