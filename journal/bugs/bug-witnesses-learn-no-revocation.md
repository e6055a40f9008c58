# Witnesses accepted a revoked store certificate

- **Found by** an earlier developer, a model, by reading. It was a documented limit.
- **Cause.** The witnesses' feed had no message for revocations.
- **Fix.** Every store node sends the committed serial numbers on each link of `witness-feed/2`, and again after a change. The witness closes those links, and saves the list.
- **Tests.** `witness_gets_the_revocations_on_a_new_link_and_after_each_change`, `a_witness_closes_its_link_to_a_revoked_store_node`. No case.
- **Cost.** A witness writes `NAME.revoked` to its renewal directory.
- **Open.** A stolen witness key still yields the secret of the renewal keys, which only a restore replaces.
