# Nothing delays an agent's renewal

## Problem

One thread runs all of an agent's tasks, which [saves a wake-up for each update](agent-update-cost.md), and it renews the lease. Testers of 0.4 stopped it for longer than a lease in four ways:
[a stalled disk](bugs/bug-stalled-disk-expires-lease-at-port-command.md), [edits of much-named groups](bugs/bug-group-edits-expire-host-lease.md), and in a reload
[cached flows](bugs/bug-reload-with-cached-flows-stops-host.md) and [full tables](bugs/bug-reload-with-full-tables-expires-lease.md). A write of `agent.lock` had been removed once, and the flow cache had added it again.

## Options

| Option | Verdict |
|---|---|
| A second thread that repeats the last claim | Not built. A stuck agent would keep its lease while it closes no gate and answers no release, so it needs a watchdog, whose timeout is the old limit again. It would not have helped with the group edits, where the host fell below its floor |
| Fix the four calls | Tried in 0.3 and 0.4, and the calls came back |
| **Bound each event, move the rest, and ban blocking calls** | Chosen. A stuck agent still loses its lease, because the thread that enforces is the one that renews |

## Bounds

| Work | Bound |
|---|---|
| Replacements of indexes in place | 2,048 for each event. The rest goes to the turns, of 8,192 dependencies each |
| The review of inherited cached flows | Slices of 10 ms, or 50 ms in all if they may follow older rules |
| A takeover's export | A quarter of the remaining lease, checked after each chunk of 64 KiB |
| Files in the data directory, the certificate's files, lookups and the start of a program | On other threads. The two tasks that read certificates are polled on blocking threads, because a runtime of their own would add a thread to each idle agent |

## The lint

`crates/agent/clippy.toml` lists the blocking functions of `std`, `tokio` and this workspace. Each exception states which thread runs it, or that it precedes the first renewal.
The lint sees only direct calls in that crate, and cannot see CPU time. Two bounded waits remain: a log line and the session's secrets wait 100 ms for their threads, once in each stall.
