# A killed request's revocation withheld a later grant

- **Found by** an independent tester, a model.
- **Symptom.** An API process was killed while it disabled a port. Enabling the port then returned 200, and the sync exited with 0, but the port had no traffic for up to 80 s.
- **Cause.** Every write subtracted the dead request's row, which only a timeout removed.
- **Fix.** A request renews its rows twice a second, and a row expires after 10 s. Before a request succeeds, each row in its resources must have ended or been renewed. The sync waits until they have ended.
- **Rejected.** Withdrawing older rows in the transaction that grants again: if the client does not repeat the killed request, enabling the port changes no row. A named lock as the sign of life does not span a Galera cluster.
- **Tests.** `test_killed_request_withholds_no_later_grant`, `test_sync_does_not_succeed_while_a_revocation_withholds_a_rule`, and the random test.
- **Case.** `abandoned_revocation_withholds_later_grant`.
- **Cost.** A request waits for up to 1.5 s beside a concurrent revocation in the same resource, and for up to 10 s after a crash. One that stalls for 10 s gets 409.
