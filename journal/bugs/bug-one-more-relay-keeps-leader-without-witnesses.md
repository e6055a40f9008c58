# A leader without witnesses stays if it reaches one more relay

- **Found by** the independent tester of the core, a model. Release 0.2 has it too.
- **Symptom.** After two partial partitions, the changes of a dead host got 504 until a link returned, although two voters reached every witness.
- **Cause.** A handover for witnesses needs a voter with as many relays. A relay names only the voters whose encoded reach is higher, so the leader does not hear of the others.
- **Status.** Open, with no attempt. A fix must change what relays report and the order of all handovers; the [last two changes](bug-handover-to-voter-without-relays.md) of that order each caused a new bug.
- **Case.** `one_more_relay_keeps_leader_without_witnesses`, expected to fail.
