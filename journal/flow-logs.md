# Flow logs

**Problem.** Operators need to know which flows the rules permit and drop, without a cost for VMs that log nothing, and without a reader ever delaying a packet or an acknowledgement.
The [manual](../docs/flow-logs.md) describes the result.

## Where records come from

| Option | Outcome |
|---|---|
| A hook wherever an entry is judged again | Rejected. It sees a connection only at its next packet, so an idle or an adopted one is missing, and it adds a branch to the path of established connections |
| A record when an entry is removed, as conntrack's events give | Rejected. Entries expire lazily, so the record could come days late, and never after a crash |
| One call after a batch's packets without an entry are judged, and a scan of the table after each change of the gate | **Chosen.** Established connections and the kernel's flow cache are untouched: the first packet of a flow always reaches the filter |

The scan runs on the log's own thread. It copies a few entries at a time under the table's lock, and judges the copies outside it. A 32-bit digest per entry of the last logged verdict
keeps a change of an unrelated rule from repeating the records. The digests do not travel with the table, so after a migration or a restart the logged connections are reported again as `existing`.
A `new` record is never repeated, which is what a count of connections needs.

A batch's records wait for the lease check that ends the batch. So a host whose lease has ended logs nothing, just as it forwards nothing.

## Ties between rules

The classifier returns any one of the rules that match with the best priority and action. If only one of them has `log`, the flow has to be logged all the same.
Ranking logged rules first would have changed the classifier's outcome, and with it every index. Instead, a policy with logged rules has a second index of only those, searched after the verdict.

## Outputs

Each output has a thread and a bounded queue, so that a stalled socket costs the file nothing. A write that fails is retried, and records are lost only when the queue is full. A `sequence` in each line shows the gaps.

## Left out

Packet and byte counts, and records for the end of a flow. A table entry and a slot of the flow cache are each a full cache line, so counters would double both, for VMs that log nothing too.

## Cost

`bench pipeline --scenario logged-flows`, on a busy machine, kept 0.92 to 0.98 of the unlogged packet rate (medians; single repeats from 0.76 to 1.17). It reached only 4,700 to 7,900 records a second,
for a reason that was not found; a trace four times as long changed nothing. So the goal of under 10% at 10,000 flows a second is not shown. The cost of an unused log was below that machine's noise, a factor of three.
