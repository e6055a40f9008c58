# `cluster status` gave no answer after a restart or during a recovery

**Found by** the independent operator and store testers, both models.

**Cause.** The node did not know tokens newer than its snapshot (bug 37), and answered only once it was admitted.

**Fix.** A voter that waits for other nodes answers too, and names them in `suspension`. A node that is rejoining or removed still answers 503, so that the client asks another.

**Tests.** `node_without_a_leader_honours_the_tokens_in_its_log_and_names_the_awaited_voter`. Cases: `cluster_status_fails_without_leader`, `cluster_status_fails_during_recovery`.

**Cost.** A node with a restored disk shows this status to a token that was revoked after the image was taken.
