# Formats and feature levels

**Problem.** Postcard is not self-describing, so one new field made every stored entry and snapshot undecodable. New refusals were a second
problem: replaying an old entry under new rules would give a replica another state than the one that clients were told about.

| Option | Verdict |
|---|---|
| Only append variants, as before | Every new field needs a new command and a new record. Not built |
| A self-describing encoding | It still needs a reader for the old data. Not built |
| Frozen copies of the old types, converted on reading (`protocol/src/released`) | Chosen. The current types change freely, and the compiler points at each conversion |

Each entry carries a feature level, and the state keeps the highest that it has seen. Rules test the state's level, not the entry's: once the level has risen, an entry
that a leader stamped just before follows the new rules on every replica. Three results depend on level 2: the refusal of a tenant's write of an operator policy,
the budget of histories, and a bulk load's wait for a placement that it repeats. A node stops at a level above its own. This release always writes level 2. Raising
the level only once every voter supports it is left to the first release that needs that.

The test data was written by the released binary. Its first version held loopback addresses, which a node under test would have dialed, so it was generated again
with names under `.invalid`.

**Level 3.** Entries stay stamped with level 2, which leaves a higher state's level as it is. The leader asks every voter and learner for its highest level, and
takes a closed link or silence for 2. Once all answer 3, it proposes `RaiseFeatureLevel`. Stopping all store nodes together was the smaller alternative, but stops
traffic without dedicated witnesses. Before any rule changed, commit c273afd recorded 4,500 random entries with all 42 commands and 48 of the 51 refusals (not those
of the size limits), each with its result and the checksum of its snapshot. `crates/protocol/tests/integration/replay.rs` replays them.
