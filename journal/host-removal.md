# Removing hosts

At 6bbaf7d a host existed for ever. A dead one kept its idle session, so it stayed in the silent count and its alert.

| Question | Options | Choice |
|---|---|---|
| The index | Compact the table; reuse it for another id; keep the record | Keep the record, marked as removed. Floors, routes, holders and finished migrations name hosts by index. The same id gets it back. Each removed id costs one record |
| A dead host's session | Fence it through the witnesses first; end it in the same entry | End it. A grant is removed only after its holder has closed the gate or lost its session, so a session without grants forwards nothing. A fence would take up to a lease, and need the witnesses. After a recovery the session may hold lost grants, so it is refused then |
| A running agent | Remove it anyway; refuse | Refuse, because it would join again at once. If a host is wrongly taken for silent, it does just that, and loses nothing |

Checking grants alone is not enough. A migration's source that lost its session has no grant, and an abort would give it one, so an undecided
migration also refuses the removal. The entry ends the host's probation too, or its metric would stay.
