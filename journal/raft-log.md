# The Raft log's files

## Problem

Every change waits for one synchronized append, and recovery puts three demands on the log:

1. After `kill -9` it opens with every synchronized entry.
2. After a torn write or damage it yields its intact prefix, because after a total power loss the longest such prefix must win.
3. It finds damage when it opens. A node that reports a log and later cannot read it can be elected for entries that it does not have.

The plan was a library in its strict mode. The first version had its own segments, chosen from reading both libraries' recovery code; the experiment below was
run afterwards, to replace them if a library served.

## Options

100 entries of 256 bytes, one per batch. "Killed" is a copy of the open directory. "Flip" inverts one random bit. "Torn" adds a batch of 24 entries and zeroes
each of its 512-byte sectors with probability 0.3. 300 trials each.

| Log | Killed | Flip | Torn |
|---|---|---|---|
| raft-engine 0.4.2, `AbsoluteConsistency` | **Refuses to open**: the preallocated tail counts as damage | 26 refused; **274 opened and failed a later read** | 300 refused |
| raft-engine, `TolerateTailCorruption` | Opens | 26 silently shortened; **274 opened and failed a later read** | 300 recovered |
| raft-log 0.4.6, strict | Opens | 300 refused, with no way to the prefix | **299 refused** |
| raft-log, `truncate_incomplete_record` | Opens | 295 refused, 5 silently shortened | **299 refused** |
| Own segments | Opens | 300 opened with an intact prefix; every loss noticed | 300 recovered |

For the strict raft-engine flips the preallocated tail was cut off first, or nothing would have opened. The torn model is pessimistic for raft-log, which extends
its file: a file system that orders data before the size update would show a short tail more often than a hole. The last row is `storage/tests/corruption.rs`.

Append and synchronize, 2,000 samples, interleaved in blocks of 50, three runs, in µs:

| Log | p50 | p90 |
|---|---|---|
| raft-engine | 210, 238, 240 | 514, 678, 524 |
| raft-engine, prefilled files | 212, 232, 241 | 520, 578, 499 |
| raft-log, no batch wait | 431, 495, 440 | 1,011, 1,255, 839 |
| `pwrite` and `fdatasync` into a file of zeros | 201, 225, 227 | 393, 523, 405 |

raft-engine is as fast as a plain file, so speed does not decide against it. Its strict mode fails demand 1. Its tolerant mode would need a pass of our own over
every entry, a suffix truncation that it does not have, and an `fsync` on open that its `sync()` does not perform (it writes an empty batch, which returns early).
It also truncates the evidence while opening, and panics on a failed `fsync`. raft-log fails demand 2 and takes twice as long. We keep our own segments.

## Design

- The log is append-only. A truncation and a vote are records, so every intact prefix is a state that the log once had, and a vote costs one `fdatasync`.
- A header's checksum covers its segment and offset, and headers carry a sequence number. Without the latter, a segment that lost a truncation at its end joined the
  next one into a log that had never existed.
- The first record of a batch is flagged. A flagged record after the damage proves that the damaged part had been synchronized, which separates loss from a torn write.
  Damage inside the very last batch cannot be told from a torn write by the disk alone; the high-water mark covers it unless the machine also rebooted.
- Opening changes no log file. The repair waits until the node is admitted, so a restart in between finds the same evidence.
- A background thread fills the next segment with zeros, at 16 MiB/s at most. The writer switches only if one is ready, and otherwise extends the current one, so it
  never creates a file and a bulk load is not written twice.

## Wrong guesses

- Filling segments with 4 KiB writes, to keep large folios out of the page cache, gained nothing over 1 MiB writes: 201–227 µs against 205–231 µs.
- `O_DIRECT` gained nothing. Medians for buffered, direct with `fdatasync`, and direct with `O_DSYNC`, on a busy disk: 633/616/596, 1,117/1,125/1,255 and 630/606/622 µs.
  The device has no FUA, so each is a write and a cache flush.
- The first flagged record after the damage was counted even when it was the damaged record itself, so every torn payload was reported as a loss.

The test machine's ext4 has no journal. Prewritten files should matter more where an extending write commits one; that was not measured.
