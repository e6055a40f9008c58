# Applying entries, and recovering from restarts

## Problem

1. Every relay applies each log entry under its lock, and every store node twice, at up to 3,000 entries/s. That is also the speed of log replay.
2. Two history checks with 500 hosts reported recoveries of 15 s and 35 s after every store node had restarted.
3. After all 36 relays of a 30,000-host fleet had restarted, changes waited 58 s for their replicas.

Unless a section says otherwise, figures are from a 32-core AMD EPYC virtual machine at a load average of 40 to 100. Builds alternate, and cells give the range of three runs.

## Applying an entry

`measure_state --hosts N --duration S --changes-per-second 3000`, an example of `epochwall-store`, decodes and applies the storm's entries. Medians in µs:

| Build | 1,000 hosts, 40 s | Of these, policies of 10,000 rules or more | 1,000 hosts, 400 s | 30,000 hosts, 40 s | Of these, large policies |
|---|---|---|---|---|---|
| Before | 7.4–8.7 | 16–17 | 12–17 | 8.9–13 | 11–17 |
| Edit the policy in place | 4.6–4.8 | 6.9–7.6 | 9.1–10 | 8.4–9.2 | 8.5–9.2 |
| And hash the idempotency keys | 4.7–5.2 | 7.5–8.6 | 7.6–7.8 | 7.3–7.8 | 7.4–9.2 |

**In place.** A patch used to build a second rule set, compare the two for the delta, and copy the history. That touched the reference count of every chunk and of 31 versions
twice, and read 31 edits for their sizes. Now it replaces the chunks that it edits and yields the delta as it goes, and the policy keeps its version and its history's size inline.
A policy that a snapshot shares is copied once. These parts were not measured apart. The gain is small at 30,000 hosts, where most policies have a short history after 40 s.

**Hashed keys.** After 500,000 requests, each one also moves an old key into three persistent trees and removes another. One tree remains, ordered by time so that only its ends
are touched, and 256 hash tables find the keys; one table would stall while it grows. This gains about 2 µs once the tables are full, and nothing before.

Results are unchanged. After 120,000 entries both builds write the same snapshot, byte for byte. After 1.2 million they write the same records, with the retained keys in another order.

The guess that the policy's size dominates was wrong: 10,000 rules had cost at most twice the median. The cost is dependent cache misses, and the profile is flat: the allocator
has 15%, and the search for the chunk and the lookup of the policy 8% each. Decoding is under 1%. At 3,000 entries/s an entry now takes 1.5 to 2.5% of a lock's time.

| Also tried | Result |
|---|---|
| Add a migrating VM's grants to its policies' host lists before removing the old ones; copy a wide change's holders as a slice | At 30,000 hosts, 11–14 µs per migration step against 12–19, and 96–164 µs per wide change against 119–168. Within the noise; both are a few lines, and stay |
| Acknowledge by building a new map of the remaining changes (`eab5ea2`) | 0.4–0.6 ms against 0.7 for 1,500 changes at 1,000 hosts, and nothing in the longer run. Reverted, since it inserts every change that still waits |

An acknowledgement entry still takes about 0.5 µs for each change that it frees, in one step.

## Restarting every store node

**Replay was the wrong guess.** A restart with 120,000 entries took 2.2 to 3.5 CPU-seconds per node. The long recoveries needed no long log, only a saturated machine: `epochwall check --hosts 500
--fault-kinds kill:all-stores` on two cores reported 25 to 36 s after a 12 s outage. In the run with 36 s the log had about 10,000 entries.

The histories showed that **the first change was acknowledged 1.5 to 2.2 s after the restart** in every such run that was examined. The rest was the check's own. Its 1,200 tasks all resume at once, and the
injector polled for recovery through their API client, where a call waited 2 s for a connection against a timeout of 3 s. The original histories were not kept, so this is a reproduction and no proof.

| Build, on two cores | Reported recovery after a 12 s outage |
|---|---|
| Before | 25, 34, 36 s |
| With the other changes of this file | 9, 15, 22, 29 s, and once over 55 s |
| And a client of its own for the injector | 5.9, 8.1, 8.6 s |

The remainder is the starved check's own scheduling: its timers ran 0.2 to 0.5 s late. The profile of a restart found two real costs:

- **A relay retried every waiting subscription after every entry.** Agents that are ahead of a replaying store node all wait. It now remembers the earliest position that one needs.
- **Every handshake still used P-384,** which was 22% of the profile; X25519 did not appear. Listing X25519 first ([overload.md](overload.md)) had only added a round trip, because
  a rustls 0.23.49 server selects by a fixed rank that prefers P-384. Nodes no longer list it, and a test now checks the negotiated group. By itself this
  cut the server's CPU time for an HTTPS handshake from 1.1–1.6 ms to 0.6–0.7 ms.

`benchmarks/recovery.py --patches 120000` times the first write after a kill of all three nodes:

| State | Before | After | CPU-seconds per node, before | After |
|---|---|---|---|---|
| 500 hosts, 200 agents on the store nodes; cheaper entries and the subscription fix, not measured apart | 2.7–3.7 s | 1.2–2.8 s | 2.2–2.6 | 1.2–1.6 |
| The same at a load average of 100, two runs | 6.1–7.0 s | 2.8–3.5 s | 3.2–3.5 | 1.6–2.2 |
| 30,000 hosts, no agents | 8.2–9.4 s | 5.8–7.2 s | 7.0–8.7 | 5.8–6.5 |

At 30,000 hosts the log can hold four times as many entries. Snapshots at shorter intervals would bound that, but each writes 780 MB beside the log, so the threshold stays.

## Reloading every relay

The snapshot of 600,000 VMs and 32M rules has 779 MB, and takes 0.5 s to encode.

| Step | Before | After | How |
|---|---|---|---|
| Read | 1.7–2.1 s | 0.9–1.1 s | Four threads decode batches of 2 MiB |
| Build the indexes | 0.8–1.2 s | 0.4–0.6 s | Four threads. Sorting each policy's hosts once gave 0.7–1.0 s by itself |
| Read and index with 1,000,000 idempotency keys, at 1,000 hosts | 1.4–1.7 s | 0.8–1.1 s | Retained keys are written in the order of their tree |

**None of that shortened the 58 s on 40 machines.** Relays finished at 0.7 per second, which is what the three store nodes' links carried. `benchmarks/recovery.py --relays 36 --link-mbit-s 200`
reproduces this with a tenth of the state and of the bandwidth:

| Option | Last relay, 200 Mbit/s per node | On 40 machines |
|---|---|---|
| Store nodes alone; a follower sends three at once and the leader one | 46 s | 58 s |
| Compression | Not built: `lz4 -1` saves 21% and `zstd -1` 32% | |
| Relays also send, one at a time | 21 s | |
| Every node sends one at a time | 16, 18, 21 s | 42 s |
| **Every node but the leader sends three at once** | 21, 21, 22 s | 31 and 28 s |

One at a time is best if one stream fills a link, since the first relays can pass their replicas on soonest. On 40 machines it apparently did not: the first three relays finished after 9.5 to 15 s, about as
late as with three at once. The sources then double in four rounds, where three streams need two or three. With only what each relay receives limited, to 100 Mbit/s,
three at once had the median relay ready after two transfers (15.5 s) and the last after three (21–22 s). Why one stream is that slow there is not known. Candidates are the receiver's
tunnel, which shares its cores with 833 agents, and the socket's limit of 64 KiB of unsent bytes.

A loading relay tries a random store node and a random relay of the directory in turn, so it needs no other relay, and an older relay's refusal costs one attempt. A relay sends only a whole
replica, and only while it has a leader and that leader's directory, which lists the revoked certificates. A replica that is too old is refused by the leader like one from a lagging store node.
The price is trust: a relay's stolen key could already mislead agents, and can now also mislead a starting relay.
