# A TCP connection without an entry lost its path MTU errors

- **Found by** an independent tester, a model.
- **Symptom.** After a cold move, or when `allow-stateless` became `allow`, small segments passed and large ones never did.
- **Cause.** An error without an entry needed an `allow-stateless` rule, although `allow` rules forward such segments too.
- **Fix.** A path MTU error also passes if it quotes TCP that `allow` rules forward in both directions.
- **Tests.** `path_mtu_errors_pass_when_they_quote_a_flow_without_an_entry`. Case: `untracked_connection_loses_path_mtu_errors` (also `--ipv6`, `--unplace`).
- **Cost.** Anyone can send such an error for those ports, as for a stateless flow. The guest checks its sequence number.
