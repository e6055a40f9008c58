# An adoption hid an inbound connection that no rule allowed

- **Found by** an independent tester, a model.
- **Symptom.** Under an allow-all egress rule, a connection to port 50051, or from a client port below 32768, had no flow record. It outlived `enforce` and an ingress `deny`.
- **Cause.** The one origin that the rules allowed was stored as a fact, and a remote packet that awaited the guest's answer was not logged.
- **Fix.** Such an origin is *assumed*, which moves with the entry. It is always logged, as `unknown_opener`, and a `deny` for the other direction cuts it. If a packet finds the other direction allowed too, the entry needs both rules. The same holds for a UDP flow whose first datagram may be a reply.
- **Rejected.** See [the design](../adoption.md).
- **Tests.** `connection_passes_without_its_rule_only_if_it_is_reported_and_was_never_revoked_or_denied`, `guessed_origin_is_reported_and_a_denial_of_the_other_cuts_the_connection_also_after_a_migration`. Case: `adoption_hides_unpermitted_inbound_connection` (also `--low-client-port`, `--new-udp-flow`).
- **Cost.** The flow cache forwards no adopted connection, and a catch-all `deny` cuts them all. An agent of 0.4 that receives one needs both rules for it.
- **Remainder.** Only the flow log marks the guess; the connection list does not. A guest's datagram from a port of at least 32768 to a lower one starts an outbound flow, as on any port.
