# One store node with an expired certificate made every command fail

- **Found by** the independent tester of the operator's tools, a model.
- **Symptom.** With that node first in `--api`, every command exited with 1, although a majority served.
- **Cause.** An untrusted certificate ended the whole call.
- **Fix.** It ends the call only once every node has presented one.
- **Tests.** `untrusted_certificate_fails_a_call_only_if_every_node_has_one`. Case:
  `expired_store_certificate_stops_client_failover`.
- **Cost.** With a wrong CA file and a node that is down, the error comes after the connect timeout.
