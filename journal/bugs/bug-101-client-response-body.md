# The client neither failed over nor timed out within a body, and starved its own upload

- **Found by** the independent tester of the clients and tutorials, a model.
- **Symptom.** With the leader paused during a large response, a command waited 30 s and exited with 7. On a 2 Mbit/s uplink, a
  2.3 MB write crossed the link three times and never finished.
- **Cause.** The retry loop ended at the headers. Health probes queued behind the client's own upload, so each node seemed silent,
  and each new attempt cancelled the one that had come furthest.
- **Fix.** Reading the body is part of the attempt. The oldest overdue attempt on each node stays open. A bulk transfer is
  repeated only once another node has answered eight probes while its own node has answered none, which a shared queue does not
  cause.
- **Tests.** `read_is_repeated_on_another_node_if_its_body_is_cut_short`,
  `large_write_is_sent_once_if_every_path_is_equally_slow`. Cases: `client_ignores_timeout_in_response_body`,
  `hedging_starves_upload_on_slow_link`.
- **Cost.** A read whose body takes longer than the call's timeout now fails. A bulk call fails over eight round trips later.
