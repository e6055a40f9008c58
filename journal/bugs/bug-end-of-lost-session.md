# A lost session could end the session that had reused its id

- **Found by** a reviewer of the root causes, a model, by reading. Reproduced in the leader's state machine, not on real processes.
- **Symptom.** An agent whose session only lost entries knew stops. Its `End` ends the live session of another process of that host, without a fence, so changes are acknowledged while that process forwards, until its next renewal.
- **Cause.** A session's key is its history and revision, and a recovery reuses revisions.
- **Fix.** `End` counts only on a route that has reported that session at a position of this log. A stopping agent sends its last report on every link, and repeats `End`.
- **Test.** `a_lost_session_does_not_end_the_session_that_has_reused_its_id`.
- **Cost.** None.
