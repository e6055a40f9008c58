# A host stays on store nodes although a dedicated relay has room

- **Found by** an independent tester of the fixes, a model, on real processes. 895b4a73 has it too.
- **Symptom.** Six better relays were full, and the relay with room was down for 15 s. No host had returned to it after 45 s. That loads the store nodes, and costs a handshake about every 1.5 s for each host.
- **Cause.** Two admitted links clear the refusal counts, so the best full relays take turns: a backoff ends while others are tried.
- **Not fixed, and not attempted,** because the last change of the selection caused a regression. The tester proposed to choose, among the relays that rank above the worse link, the one with the fewest failures.
  Keeping the counts is no fix: linked relays sort first.
- **Case,** expected to fail: `host_stays_on_store_nodes_behind_full_relays`. It depends on the jitter of the backoffs.
