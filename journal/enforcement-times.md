# Enforcement times

**Problem.** A stopped agent delayed a change by 1.5 s, and afterwards nothing showed it. The API's histogram had 2.7 ms for the write, because the CLI waits in a second request,
and a write with `wait=false` is not awaited at all.

The leader already knows each change's duration and last host when it completes, for `Server-Timing`. The options were judged by reading, and the cost was not measured.

| Option | Consequence |
|---|---|
| Observe in the API | Misses changes that nobody awaits, and counts a change once for each waiter |
| A `prometheus-client` histogram | One mutex for each change, and an action for each, since the state machine has no registry |
| **Plain counters in the leader, copied at a scrape** | At most 19 comparisons and two additions for each change, under the lock that is already held. The counters restart with each term, which `rate` handles |

A silent host makes thousands of changes slow at once. So the leader keeps the slowest and a count, and its tick logs them at most every 10 s. Logging only the first of
each interval would hide a worse change behind it.
