# A `deny` for protocol 51 passed IPv6 AH

**Found by** the independent testers of known limits and of rules, models.

**Symptom.** A `deny` for protocol 51 without an address was accepted, and the port forwarded IPv6 AH. `vm explain` said that it drops.

**Cause.** Ports skip IPv6 extension headers, so no IPv6 packet has protocol 51. The input check exempted 51 for every action, and `vm explain` accepted such a header as a packet's protocol.

**Fix.** A `deny` or `pass` for 51 needs an IPv4 address, as for 0, 43, 44 and 60. An `allow` needs none, because missing IPv6 only narrows it. `vm explain` refuses an extension header for IPv6. Matching AH in the port would need a second lookup for each such packet, and a flag in every tracked connection; it was not built. So a `deny` that an earlier release stored still matches only IPv4, until its owner replaces it.

**Tests.** `rule_that_restricts_authentication_headers_needs_an_ipv4_address`, and the explanation in `crates/cli/tests/integration/client/access.rs`.

**Cases.** `deny_for_protocol_51_misses_ipv6`, `explain_ipv6_extension_protocol`. The second now uses an `allow` for 51, because its `deny` is refused.

**Cost.** Such rules need `source: 0.0.0.0/0`.
