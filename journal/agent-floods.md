# One host that floods its relay

## Problem

A host with a valid certificate could send without limit. Reading the relay suggested four effects: each `Open` with a fresh nonce becomes a
log entry; each report of up to 4 MiB is copied under the relay's lock and sent on the link that carries every renewal; each `Subscribe` is
sorted under that lock; and fetched policies pile up to the queue limit of 256 MiB on each of 8 links.

## Options

| Option | Verdict |
|---|---|
| Close a link that sends too much | Not built. A busy honest host would lose its link, and a reconnection resets a limit that is kept per link. |
| Keep only each host's newest report, with a byte budget in the state machine | Not built. It covers one message type of seven. |
| Refuse a report that lists more VMs than the host has | Not built. After a mass deletion an honest report does too, and dropping it loses the acknowledgement that the next update waits for. |
| Charge the measured time of each message | Not built. A host would pay for waiting on the lock while the relay applies a bulk entry. |
| **A budget for each host, with a fixed cost per message and per byte, enforced by not reading** | Chosen. One mechanism covers every type and drops nothing. The state machine and the simulation are unchanged. |

The link waits before it reads, not after. A task that slept while holding its message would keep 4 MiB for each reconnection.

## Measurements

`cargo test -p epochwall-store floods -- --nocapture`: one store node with its own relay on two threads, the test profile, loopback, on an
overloaded 32-core machine. Another host renews 20 times in a row, which takes 1.0 s because a relay batches renewals for 50 ms. Three
alternating runs; memory is the peak of the whole test process, mock agents included.

| Flood | Accepted before | After | Slowest renewal before, ms | After | Memory before, MB | After |
|---|---|---|---|---|---|---|
| `Open`, 4 links | Not known | 24-42 log entries | **The 20 were not done in 25 s** | 74-76 | 510-557 | 13-14 |
| `End` | 103,000-142,000 | 40-58 | 76-87 | 75 | 14 | 13 |
| `Subscribe`, 50,000 VMs | 63-71 | 7 | 93-97 | 76-95 | 25-26 | 24-27 |
| `Report`, 200,000 statuses | 28-35 | 14-16 | 147-154 | 100-208 | 150-155 | 137-169 |
| `Renew` | 112,000-213,000 | 28,000 | 75-80 | 76-79 | 14 | 13 |
| `Fetch`, 20,000 rules | 197-222, then closed | 140-141 | 71-78 | 73-76 | 286-287 | 60-79 |
| `Fetch`, replies unread | Closed | Stays open | | | 283 | 60-62 |

Only the flood of `Open` was an outage. Floods of small messages delayed nobody measurably even before, so the guess that the shared outbox
would back up was wrong at this size. Most of each "after" count is the burst of two seconds.

## What is left

- Large reports still delay renewals by up to 0.2 s while the burst lasts. An agent retries after 0.5 s.
- The budget is per relay. A host that connects to 36 relays can cause 720 log entries a second. Not measured.
- Five hosts that each spend their burst on reports within one batch could exceed the 96 MiB limit of a message to the leader, which closes that link. Not tested.
- A report lists every VM whose gate is closed, and an agent sends one after each index build. By estimate, a cold start of a host with over 1,000 VMs that each have their own
  policy exceeds the burst, and that host's link lags until the agent moves to its standby relay. Not measured; the benchmarks have 20 VMs per host.
