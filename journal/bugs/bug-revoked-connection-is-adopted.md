# An adoption restored a revoked outbound connection

- **Found by** an independent tester, a model.
- **Symptom.** A half-closed download, cut by its rule's removal or by `enforce`, resumed as an inbound connection once its entry had expired.
- **Cause.** Only connections that a remote SYN had opened were remembered as having a known origin.
- **Fix.** Every SYN and SYN-ACK of the guest is remembered, also one that the kernel has forwarded, if the first rules would give its connection only the other origin. Rules that are added later adopt nothing once the VM has left observe mode.
- **Rejected.** Keeping revoked entries until the period ends: an idle entry is not judged before it expires.
- **Tests.** `connection_passes_without_its_rule_only_if_it_is_reported_and_was_never_revoked_or_denied`, `half_closed_connection_that_was_revoked_is_not_adopted_with_the_other_origin`. Case: `revoked_half_closed_connection_is_adopted` (also `--observe`).
- **Cost.** One comparison for each SYN-ACK, and during a period one more search of the rules for each handshake.
