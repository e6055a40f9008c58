# A failed node did not exit while its stderr was blocked

- **Found by** an independent tester, a model, by reading. A developer reproduced it.
- **Symptom.** After a write error of its log, a store node with a full pipe as stderr was still running 15 s later, so nothing restarted it.
- **Cause.** Log lines are queued, but the last error was written directly. So is the message of a panic.
- **Fix.** After an error, or a panic in a build that aborts, a timer ends a node of any role within 2 s.
- **Tests.** `store_that_fails_exits_although_its_stderr_is_blocked`. Case: `blocked_stderr_keeps_failed_store`. The timer of a panic was not run.
- **Cost.** A stall of over 2 s loses the last message.
