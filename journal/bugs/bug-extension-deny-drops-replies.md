# A stored ingress deny for an extension header dropped egress replies

**Found by** an independent tester of the fixes to writes, a model.

**Symptom.** A stored ingress `deny 51` dropped the VM's reply with AH to a request without it. The fix for stored rules had caused this.

**Cause.** A reply's headers were judged by the rules for the direction of the connection's first packet.

**Fix.** A reply in a permitted connection is exempt, as from every other rule.

**Tests.** `ingress_deny_for_an_extension_header_spares_the_reply_to_an_inbound_request`. Case: `stored_ingress_deny_drops_egress_extension`.

**Cost.** None.
