# A guest took over another node's link-local address at a router

**Found by** the developer of the control exemptions, as a known limit, and reproduced by the independent tester of known bugs, a model.

**Symptom.** A VM without rules advertised another node's random link-local address to a router, and received that node's traffic.

**Cause.** So that RFC 7217 guests could configure themselves, a port let them use any undeclared random link-local address toward routers and DHCP servers. A port cannot tell whose address it is.

**Fix.** An undeclared link-local address passes only as the source of MLD reports. Router solicitations and DHCPv6 went too: the first writes the router's neighbor cache, and the second cannot be answered without it. The port no longer remembers routers.

**Tests.** `an_undeclared_link_local_address_serves_nothing_but_mld`.

**Cases.** `guest_claims_random_link_local_address`. `random_link_local` and `scripts/check_ports.py` now declare the address, and the case also checks the drop without it.

**Cost.** Such a guest needs its link-local address in `addresses`, or EUI-64. Until then it gets no DHCPv6 lease, and waits for an unsolicited router advertisement.
