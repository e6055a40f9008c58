# Restarting an agent under traffic

## Problem

An upgrade must keep ports and connections, with a gap under 100 ms at 50,000 rules. One process owns a session at a time, and a
successor that fails must not take the host down.

## Options

Figures are the longest gap between ping replies, as the median of 20, with 50,000 rules and 250,000 connections on a busy machine.
Without a restart it is 2 to 3 ms.

1. **Stop and start, with the tables in a file:** 193 ms, and the frames of that time are lost. Closing packet sockets, opening a session,
   fetching and indexing are all inside the gap. Kept for `systemctl restart`, which operators will type: without the file it takes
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

## What went wrong

- A connection table has one set of change marks, and a staged migration uses it too. A failed takeover consumed changes that the
  migration's target needed. The old process now resends those tables; removing that line fails a test.
- A start 20 ms after SIGKILL was refused, because the dying process still held the lock. A start now retries for 500 ms.
- The HTTP router of the local API was first built on the first connection, to keep idle agents small. An agent's anonymous memory was
  1,244 KiB either way, so that was removed.
- The package was installed in a QEMU guest with systemd 252. `store init`, run as root, had created `/var/lib/epochwall` with mode 0700,
  which locked both services out; the package now creates it. After that, a reload, an upgrade and a reload with a broken configuration
  lost none of 1,000 pings, and systemd followed the main process id.
