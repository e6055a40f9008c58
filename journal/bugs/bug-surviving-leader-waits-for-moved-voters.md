# A voter that kept running stayed suspended as the leader of moved voters

- **Found by** the independent tester of the fixes, a model. The fix of bug 77 was incomplete.
- **Symptom.** Two voters returned with their disks and new addresses. The third led, and waited for their old witnesses.
- **Cause.** Only a node that recovered itself recorded the vacated addresses.
- **Fix.** A suspended leader asks every member for its record. A record counts only in the era of its recovery, since the voters may move back later.
- **Test.** `a_voter_that_kept_running_learns_the_vacated_addresses`. **Case.** `surviving_leader_waits_for_moved_voters`.
- **Cost.** Five requests a second to each member during the verification. If every node that recovered restarts before the record is committed, or dedicated witnesses move, `cluster fence-witnesses` is still needed.
