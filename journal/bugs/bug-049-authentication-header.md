# A `deny` for protocol 51 passed IPv6 AH

**Found by** the independent testers of known limits and of rules, models.

**Symptom.** A `deny` for protocol 51 without an address was accepted, and the port forwarded IPv6 AH. `vm explain` said that it drops.

**Cause.** Ports skip IPv6 extension headers, so no IPv6 packet has protocol 51. The input check exempted 51 for every action, and `vm explain` accepted such a header as a packet's protocol.

**Fix.** A `deny` or `pass` for 51 needs an IPv4 address, as for 0, 43, 44 and 60. An `allow` needs none, because missing IPv6 only narrows it. `vm explain` refuses an extension header for IPv6.

**Stored rules.** That left a `deny 51` of an earlier release passing IPv6. Now the parser notes each kind of extension header. If a policy of the VM has a `deny` or `pass` for one, such a packet is searched once more for each of its headers, and dropped if that rule precedes the one for its own protocol. This happens for every packet but a reply in a permitted connection, so the table needs no flag. The store is unchanged. A stored `allow 51` still matches only IPv4, because an upgrade must not open anything.

**Tests.** `rule_that_restricts_authentication_headers_needs_an_ipv4_address`, and the explanation in `crates/cli/tests/integration/client/access.rs`; for stored rules, `crates/datapath/src/tests/extensions.rs`.

**Cases.** `stored_deny_for_protocol_51_misses_ipv6`, `deny_for_protocol_51_misses_ipv6`, `explain_ipv6_extension_protocol`. The second now uses an `allow` for 51, because its `deny` is refused.

**Cost.** New rules of this kind need `source: 0.0.0.0/0`. A VM with a stored one gets shorter batches, and up to eight searches for a packet with extension headers; the rate was not measured.
