# Elections between distant voters took several terms

- **Found by** an independent tester, a model, as a lead. Reproduced on real processes.
- **Symptom.** With a round trip of 70 ms between the voters, which the default election timeout is documented to allow, six elections took 2 to 7 terms and 1.3 to 3.9 s each.
- **Cause.** Each vote request and the winner's first entry open a link, so a round takes four round trips. A candidate started its next round after 150 to 300 ms, and a voter's priority ended before its rival's pre-vote arrived.
- **Fix.** Those three timers add twice the time that the node's last link took to open. The detection of a silent leader is unchanged. The same six elections took one term and 0.7 to 1.0 s each.
- **Test.** `a_round_of_an_election_outlasts_two_slow_connection_attempts`. **Case.** `distant_voters_split_votes`.
- **Cost.** After a slow connection attempt, a failed round is repeated later, by at most four election timeouts.
