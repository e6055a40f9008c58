# The leader's pipeline and its shards

**Problem.** One mutex covered applying the log, routing effects, reading reports, timers, socket writes and every API read. [At 100,000 hosts](where-the-time-goes.md) the leader
collapsed below 3,000 changes/s while it used three cores, and five wide changes a second collapsed it at 1,400. An earlier profile counted 181 to 214 µs under the lock for each narrow change, and 3 µs for each host of a wide one.

## The division

| Part | Decides | Why there |
|---|---|---|
| Applying | The state, the effects and each host's chain | Every voter needs them, so that a new leader can send at once |
| Coordinator (`Leader`) | Sessions, full reports, whole states, placements, floors, acknowledgement | Each needs the replicated state, and is rare: a full report follows only a change of a VM |
| Shard | Routes, sending, hedging, confirmations, preparations, late hosts | They happen for each host of each change, and need no state but the session and the chain |
| `RelayQueues` | When a relay gets its next message | A host's two relays are random, so every shard needs every relay. With a queue in each shard, four shards would give each relay a quarter of the messages per shard, or cost four times as many |

| Option | Result |
|---|---|
| A second replica for distribution, as in the prototype | Not built. It doubles the state's memory and the time to apply, and every API handler must then allow for a leader that trails the state. Here the coordinator is in step with the state, and only the shards trail |
| Publish the whole state after each batch of entries | Not built. `Tables` is persistent, but the indexes that every write reads are not, and a shared policy is copied whole by its next patch. So a read-write lock remains for the state, and only the eras, the suspension and the waits are published |
| A watermark with exceptions from each shard | The messages between threads are reliable, so a list of completed changes says the same, and carries each change's `Server-Timing`. A shard on another machine would need the watermark |
| Reports in the shards | Nearly every use of a full report needs the VM's grants. The coordinator keeps them, and passes the shard what they confirm |

**Order.** A relay's confirmations bypass the coordinator only while nothing of that link waits there. Otherwise a confirmation could overtake the report which proves that the host is in another lineage.
The coordinator's messages to relays reach the workers before the entry reaches the shards, so a revocation or a term's notice precedes the effects.

**Late hosts.** `Fencing::handle_tick` visited every host once any change was 150 ms old, and described each late one to the fencer, every 25 ms. A shard now visits a change's holders once, when the change
passes that age. A wide change that is merely slow makes most hosts late, and none of them may get an early floor then, so a sample stands for them for a second.

**A silent shard.** The first version ran the fencer only on complete rounds of answers, so one stalled shard kept the dead hosts of the others from being fenced. Now each shard is probed on its own, and the fencer
runs without blame meanwhile, as it does while the relays lack capacity. The simulation delays each message between the leader and its shards, and stalls shards.
Its new timing made one test miss its bound: a fence ended at the first tick after the lease, up to 25 ms late. The leader now ticks when the approvals end.
