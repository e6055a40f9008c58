# A leader whose API port was blocked kept leading

- **Found by** a developer, a model, by reading. Another reproduced it.
- **Symptom.** With a firewall rule on the leader's API port, or an `api-advertise` that reached no server, no follower served a request.
- **Cause.** Only a rejected certificate caused a handover. A leader's own connection proves nothing: it can pass where others' fail, and the reverse.
- **Fix.** Each follower repeats its check of the leader's URL every second. A leader that none has reached for 10 s hands over to a voter whose URL presents that
  voter's own certificate. A handover for reach skips a voter whose API does not answer, unless the leader's is unreached too, or it is [cut off](bug-wrong-name-handover.md).
- **Tests.** `leader_whose_api_no_follower_reaches_hands_over`. Case: `blocked_api_port_keeps_leader`, also with `--from-others`.
- **Cost.** One request per second and follower. A handover for reach waits up to 1 s for each probe, in place of 250 ms. It needs feature level 3, since followers of 0.2 make no checks.
  A port that only clients cannot reach is not detected.

The case first read the term from a metric just after the handover. That value could still be the old one, so the handover itself counted as a further election, in 7 of 8 runs. It now allows one election in all.
