# A usable API outranked the relays and witnesses

- **Found by** an independent tester of the fixes, a model. It was the third regression of the handover rules.
- **Symptom.** In a fleet over `--max-hosts`, a leader with a blocked API port handed over to a voter without relays, or a leader without relays never handed over. Every change got 504 (B14).
- **Cause.** Only a voter that lacked both relays and witnesses ranked below a bad API.
- **Fix.** One order for every handover: a valid certificate, then the ability to get changes acknowledged, then the API's name and reachability, then spare relays. `/healthz` reports a voter's relays and witnesses to the leader, and a handover for the API needs a voter that is known to be no worse.
  Dedicated relays are spare only for a node that has the witnesses, in a fleet that the store nodes can serve.
- **Rejected.** Counting dedicated relays in every fleet. By reading, `rejected_certificate_causes_no_repeated_handovers` would then trade a working leader for one that serves no forwarded request.
- **Tests.** `voter_with_a_wrong_name_outranks_one_without_*`, `relays_rank_a_node_only_if_*`. Cases: `handover_to_voter_without_relays_blocks_changes` (also `--outbound`), `wrong_name_handover_blocks_changes` (also `--witnesses-only` and `--relays-only`).
- **Cost.** While the voter with the best reach has a bad API, it leads, and clients must reach it directly. A voter of 0.2 reports no reach, and gets no handover for a name. An expired leader resigns whatever its reach.
