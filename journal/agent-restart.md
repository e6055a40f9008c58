# Restarting an agent under traffic

## Problem

An upgrade must keep ports and connections, with a gap under 100 ms at 50,000 rules. One process owns a session at a time, and a
successor that fails must not take the host down.

## Options

Figures are the longest gap between ping replies, as the median of 20, with 50,000 rules and 250,000 connections on a busy machine.
Without a restart it is 2 to 3 ms.

1. **Stop and start, with the tables in a file:** 193 ms, and the frames of that time are lost. Closing packet sockets, opening a session,
   fetching and indexing are all inside the gap. Since shortened; see below. Kept for `systemctl restart`, which operators will type: without the file it takes
   135 ms (measured with SIGKILL) but breaks every connection whose replies have no rule.
2. **`execve` in place.** It keeps the process id under any supervisor, but indexing is inside the gap and a broken binary leaves nothing
   to fall back to. Not built.
3. **A second process that receives everything after the workers stop.** Loading takes 84 to 147 ms, so this misses the goal by itself.
4. **A second process that loads while the old workers forward (chosen):** 7 ms, no frame lost. The pause in the successor's log, from its
   request for the last changes to running workers, is 0.3 to 0.6 ms. Moving the load out of the pause is the whole gain in time, and
   passing the sockets, in which frames queue meanwhile, is what removes the loss.

In option 4 the old event loop is blocked while the successor loads, so one snapshot suffices. A further phase that sends the rules ahead
would spare rule changes that wait of about 100 ms, at the price of reconciling two snapshots. It was left out; instead the takeover is
abandoned once it has used half of the remaining lease.

## The commit point

If the successor's last message times out, the old process cannot know whether it is about to arrive. It calls `shutdown(SHUT_RD)` and reads
again: on a Unix socket the message is then either queued, or its write fails with `EPIPE`. The successor acts only after that write has
succeeded. The directory lock is passed as a descriptor, so it is never free in between.

## Shortening a stop and start

`perf record` across one restart with one port, in ms:

| Stage | Before | Change | In the gap afterwards |
|---|---|---|---|
| Export and write the tables | 30–40 | Written while the gates are open; the changes are appended | 1 |
| Close two packet sockets | 60 | Each close waits for an RCU grace period, so each gets a thread | 25 |
| Exit, and start the new process | 15 | | 10 |
| Read and decode the file | 15 | On a thread, without copying the chunks | 0 |
| Open the session and fetch the rules | 11 | | 13 |
| Build the index | 50 | | 41 |
| Import 250,000 connections | 30 | On that thread, from when the VM's table is created | 0 |

The stages' gains come from the profile; the changes were timed only together. `ping` adds up to 10 ms, because it slows down while
it gets no replies.

**One port hid the larger cost.** With 20, a restart took 1.8 s: the exiting process closed 40 sockets one after the other, and the new
one ran `ip` twice and `tc` five times for each port before attaching the next. Now one `ip` lists every interface, and the filters,
which outlive the process, are renewed after all ports forward. That gave 106 ms after SIGTERM.

A killed process cannot close its sockets concurrently, and still took 1.56 s. So systemd now holds a second reference to each socket,
and the last close happens in the background of the next process. That process opens new sockets rather than adopt the old ones, which
keeps one path for attaching; their queued frames would be discarded anyway. In a QEMU guest with systemd 252, the stored and the open
sockets matched the ports after a restart, a crash, a reload, a detachment, a deleted interface and a stop.

Medians of 7 restarts, three alternating runs, with an emulated descriptor store:

| | Before | After | After, with the store |
|---|---|---|---|
| SIGTERM, one port | 217, 188, 186 | 95, 105, 95 | 75, 105, 95 |
| SIGKILL, one port | 164, 136, 134 | 134, 123, 113 | 73, 73, 86 |
| SIGTERM, 20 ports | 1,927, 1,899, and a run whose replies did not resume in time | 106 (one run) | 99, 120, 105 |
| SIGKILL, 20 ports | 1,996, 1,697 | 1,556 (one run) | 107, 93, 93 |

For SIGTERM the store should gain the 25 ms of one grace period, but that is not visible above the noise. Not built: saving the rules
too, so that the index build starts before the fetch, which could gain at most 13 ms.

## What went wrong

- The history check found gates closed for 20 to 50 ms after about one takeover in 500. The snapshot has only the newest rules, while an
  open gate keeps its older ones until a newly attached or replaced policy is fetched. The takeover now waits for an instant at which
  no open gate lags. Passing the older rules would need a new format, and the agent keeps only their indexes.
- The same check lost three connections when a migration's target and then its source were taken over within 30 ms. The handoff died
  with the target's link, and the source was replaced before it had reconnected. A successor repeats no handoff, so the target opened
  250 ms later, without the last changes. The takeover now also waits for unconfirmed handoffs. After a handoff's timeout it proceeds,
  and ends the source's later attempts to deliver the table.
- A connection table has one set of change marks, and a staged migration uses it too. A failed takeover consumed changes that the
  migration's target needed. The old process now resends those tables; removing that line fails a test.
- A start 20 ms after SIGKILL was refused, because the dying process still held the lock. A start now retries for 500 ms.
- The HTTP router of the local API was first built on the first connection, to keep idle agents small. An agent's anonymous memory was
  1,244 KiB either way, so that was removed.
- The package was installed in a QEMU guest with systemd 252. `store init`, run as root, had created `/var/lib/epochwall` with mode 0700,
  which locked both services out; the package now creates it. After that, a reload, an upgrade and a reload with a broken configuration
  lost none of 1,000 pings, and systemd followed the main process id.

## A restart after a reload lost the connections

Running the manual's commands in order under systemd 252 passed twice, and then lost a TCP connection at `systemctl restart`. A loop of takeover and
restart lost it in its first round. The journal showed SIGKILL in the same millisecond as SIGTERM. The successor is still the old agent's child when it is named
as the main process, and systemd does not wait for a main process that is not its own child. The agent kept its table only if it won that race.

| Option | Verdict |
|---|---|
| An `ExecStop` that sends SIGTERM and polls until the process has exited | Chosen. It also covers a successor that an older release started. 25 of 25 rounds kept the connection, with no SIGKILL. The shell adds about 11 ms before SIGTERM, while the agent still forwards, and the 2 ms poll adds a little to the gap |
| Fork twice, so that systemd has adopted the successor before it is named | Not built: it would not help the first upgrade, whose successor the old release starts |

`benchmark_restart.py` emulates the supervisor, so it could not show this, and no automated test runs systemd.

The same run failed `check_ports.py` with "a restarted agent left the host's stack connected". The check was wrong: a datagram of its previous step had waited for
ARP while the agent was down, and arrived during the next step. With a delay of 0.1, 0.2 or 0.3 s before the agent's start, it failed each time. Each datagram now has
its own payload, and six delays from 0.1 to 0.6 s pass.
