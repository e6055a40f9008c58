# The client reported a committed write as refused

- **Found by** the independent tester of the clients and tutorials, a model.
- **Symptom.** The first attempt committed and lost its response. The automatic repeat got 408, and the command exited with 4. A
  424 was once reported in the same way.
- **Cause.** The client and a forwarding node each had a list of statuses that do not consult the log, and took every other 4xx as
  final.
- **Fix.** The server says which refusals are final. `Problem::with_earlier_attempt`, which both use, gives any other answer the
  state of an earlier unanswered attempt. Any problem with a `state` exits with 6.
- **Tests.** `only_a_final_refusal_is_definite_after_an_unanswered_attempt`. Case: `client_reports_committed_write_as_refused`.
- **Cost.** Until the cluster is at level 3, a refusal after a failover is reported as unknown. 409 `superseded` exits with 6
  instead of 4.
