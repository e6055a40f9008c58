# Two ways around the checks of an attestation

- **Found by** reading, by an independent tester, a model.
- **Symptom.** Just after an election, `fence-witnesses` accepted a running set. During a suspension, `host remove` hid an absent host from the next leader.
- **Cause.** A new leader had no status of any witness yet, and took that for silence. Everything under `/v1/hosts` was exempt from a suspension.
- **Fix.** The request waits until the leader has led for 1 s. A removal waits like any other write.
- **Tests.** `a_new_leader_refuses_to_fence_running_witnesses`, `a_restore_waits_for_hosts_whose_lease_is_longer_than_its_backups`.
- **Cost.** Up to 1 s for that request.
