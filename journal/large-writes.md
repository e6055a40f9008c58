# Large writes, reads and histories

All times are from a 32-core machine with a load average of 30 to 190, against the released binary, which has link-time optimization while the candidate has none.
They are rough.

## Uploads

**Problem.** Replacing 100,000 rules was one entry that held the state for 7 to 14 ms on every replica, after megabytes had crossed the log ahead of other writes.

Chunks of raw bytes would leave decoding and the delta to the final entry. Doing those off the lock does not help, because entries are applied in order. So each chunk is
an edit of a clone of the base version, and the final entry only switches versions. `cargo run --release -p epochwall-store --example measure_uploads`, three runs:

| Design | Entries for 20,000 and 100,000 rules | Longest entry | `PUT` of 20,000 rules, ms (released: 46 to 67) |
|---|---|---|---|
| 1,024 edits in a chunk, window of 4 | 42, 198 | 0.6 ms | 83, 103, 106 |
| Chunks sized by measured cost, at most 128 KiB | 14, 56 | 1.0 ms | 76, 106, 113; with staging 76, 77, 90 |
| Also `KeepOnly`, shared chunks for appends, and a window of 6 | 9, 30 | 0.3 ms; 0.7 ms for scattered edits | 83, 93, 266, at a load average of up to 195 |

The first guess, that a seek costs three adjacent edits, was wrong: it costs about twenty. The third row's three changes were not measured apart.
The goal of 1.25 times the released binary is not shown; the ratio was 1.3 to 1.6 apart from the outlier. A trace of the second design gave 33 ms of parsing, 3 of hashing, 7 of planning,
4 for `BeginUpload`, 21 for the chunks, 18 of staging and 5 for the commit. An id chosen by the leader would save the round of `BeginUpload`.

Small writes of the same policy would keep moving an upload's base, so they share a lock that an upload takes exclusively.

A bulk load is still one entry. Applying it in steps and atomically needs a second version of every index, which are not persistent structures.

## Jobs and responses

**Problem.** All tenants shared a few job permits, so a 200-rule write queued behind large reads, and whole responses were buffered: 5.8 GiB for 300 slow readers.

A tenant now runs one job at a time on a thread of its own, and is charged its thread's CPU time. Far ahead of its rate, it moves to a small pool of low priority. A threshold
of 200 ms of debt demoted a single 100,000-rule request; it is 1 s.

Clients rely on `Content-Length`, so a streamed policy is encoded twice. That doubled a 20,000-rule read (20 to 31 ms became 43 to 62), so only policies of over 32,768 rules
stream. A 100,000-rule read takes 290 to 310 ms instead of 115 to 135. With 300 slow readers the leader peaks at 294 MiB.

Six tenants that read, replace and roll back 100,000-rule policies in a loop, against another tenant's one-rule changes, p50 / p99 in ms:

| | Control | Stressed |
|---|---|---|
| Released | 9.6 / 35, 7.0 / 22, 5.1 / 12 | 278 / 1,237, 160 / 631, 14 / 406 |
| Now | 10.6 / 24, 9.5 / 23, 5.3 / 7 | 23 / 65, 25 / 72, 7 / 41 |

The p99 is still 2.7 to 5.6 times its control. The remainder was not traced.

## Histories

A budget derived from the quota would not follow a small tenant's size, so it is 8 MiB plus half the size of the tenant's rules. Each policy keeps its last edit, which the quota of
rules already bounds. Trimming only the edited policy would let idle policies hold the budget, so the largest history loses first. A whole replacement shares its rules with its neighbors.
After five rewrites of 2,000 policies a replica held 3.1 times its first load instead of 9.1, measured on relays while they still applied the log.

Relays now hold none of it, but a store node kept growing under the same load of 215 writes/s, so it was run for 270 rounds. The leader's resident memory was 156 MiB after the first
load and 288 after 16 rounds, as its caches filled. It then grew by 1.2 MiB a round, to 533 MiB at round 221, and by 0.3 MiB a round after that. Round 221 is the 500,000th write, where
the table of recent idempotency keys is full. Faster one-rule writes also fill the 500,000 retained keys. The leader then had 152 MiB after 200,000 writes, 408 after a million,
423 after two million and 427 after 3.8 million. Another run had 401 MiB after 1.1 million and 433 after two million.

## Index work

A write is charged the rules that it makes a host index, on each of its hosts. One account for the tenant would refuse attaching one policy on a thousand hosts, each of which builds once.
A change of one rule is free, so that a tenant in debt can still revoke. The default of 200,000 rules per second is under a tenth of a core at the classifier's usual 170 to 490 ns per rule.
