# Keeping connections through an agent's crash

A takeover and a clean stop kept the connection tables, but SIGKILL lost them. Only a SYN creates an entry, so every connection whose
replies had no rule of their own then stalled for good.

| Option | Result |
|---|---|
| Let a midstream segment that a rule allows create an entry | Not built. The segment does not say who opened the connection. A server's retransmission would reopen a revoked inbound connection as an outbound one. An idle connection would stay blocked until the VM sends |
| Export changes to a file periodically, as a migration does | Not built. It loses the connections of the last period, and needs a thread that takes each table's lock |
| A memfd in systemd's descriptor store | Not built. It works under one supervisor |
| **Keep the entries themselves in a tmpfs file** | Chosen. A packet does no extra work, and nothing is lost |

Only the 64-byte entries are in the file. The next process never maps it. It reads and validates each entry, and imports it as it would
from a migration, so no verdict, hash or index of a crashed process is trusted.

- An entry is replaced by clearing its expiry, writing the rest and then setting the expiry. A test stops a writing process at 1,000
  instants, and finds no torn entry.
- A file is named after its VM, history and epoch only once the gate has opened. So a staged copy, a failed successor's copy and a deleted
  VM's table are never restored. The old file stays until then, which covers a second crash during the start.
- Pages are allocated with `fallocate` before they are mapped, because a write to a hole in a full tmpfs raises SIGBUS.
- tmpfs has no huge pages by default. `MADV_COLLAPSE` on another thread provides them: all 80 MiB of a million connections were in huge pages.

## Cost

Measured on a 32-core machine with a load average near 40. `bench pipeline --repeats 1 --duration-ms 1500`, five alternations with a
read-only `/dev/shm`, which selects private memory. Median and range:

| | File | Private memory |
|---|---|---|
| `steady`, M packets/s | 8.4 (7.9 to 9.2) | 9.3 (7.9 to 10.2) |
| `new-connections`, M packets/s | 4.0 (2.9 to 4.5) | 3.9 (2.9 to 5.2) |
| Import of 1,000 connections, p50 in µs | 136 (128 to 141) | 137 (125 to 139) |

The ranges overlap, but `steady` was slower with files in four of five pairs. That needs an idle machine to settle.

`scripts/benchmark_restart.py --rules acl2_100k --repeats 7 --descriptor-store`, with 250,000 connections: SIGKILL and a start paused
traffic for a median of 94 ms, at most 163 ms. It was 73 to 86 ms when the connections were lost, and a clean stop and start takes 98 ms.
