# A new client failed over after 1 s, and two commands did not wait out the rate limit

- **Found by** the independent tester of the clients and tutorials, a model.
- **Symptom.** With the first node paused and `--timeout-ms 800`, no command tried another node. `vm update` and `policy rollback`
  exited with 7 at a tenant's read limit.
- **Cause.** Without a measured round trip, the probe's timeout was 900 ms. The two commands read without `retry_while_limited`.
- **Fix.** After 200 ms, a node that has never answered is compared with the others, as in bug 101. The reads are repeated after a
  429.
- **Tests.** `new_client_leaves_a_silent_node_before_the_timeout_of_its_first_probe`, `rollback_waits_out_the_read_limit`. Cases:
  `new_client_fails_over_after_one_second`, `cli_does_not_wait_out_read_limit`.
- **Cost.** Up to eight health probes to each other node when the first answer takes over 200 ms.
