# A blocked stderr or a stalled lock file stopped the agent

- **Found by** an independent tester, a model, by reading. A developer reproduced both.
- **Symptom.** With a full pipe as stderr, a relay's restart made the host drop all traffic after one lease. With writes of `agent.lock` taking 20 s, a fenced host opened no new session for that long.
- **Cause.** Both were blocking writes on the event thread. Every role logged that way.
- **Fix.** `WriteQueue` writes on its own thread. The caller waits for at most 100 ms in each stall, so a healthy output still has each line before an exit or a crash.
  A stopping agent waits for the lock file before it saves its tables.
- **Tests.** `stalled_write_blocks_no_caller_and_keeps_the_newest_items` covers the queue. `host_forwards_although_the_stderr_of_every_role_is_blocked` and `secrets_are_written_by_another_thread` cover its two uses. Cases: `blocked_log_reader_stops_host`, `stalled_lock_file_blocks_session`.
- **Cost.** One thread for each node, and one more for an agent. A stall keeps the newest 10,000 lines, and an exit during it loses them. After a crash during a stall, the next agent waits for one lease.
