# Drops and counters through the API

At 6bbaf7d only root on a VM's host could see why a packet was dropped, and a migration reset the counters.
Only the chosen options were built; the others were rejected by reasoning or arithmetic.

| Question | Options | Choice |
|---|---|---|
| Collection | Hosts push samples; the leader asks through a relay; the leader asks the agent | The last. 600,000 VMs at 10 samples a second could push 6M records a second that nobody reads. A relay's link also carries effects and reports, which a query must not delay. The cost: store nodes must reach the agents' port |
| Migration | Ask every earlier host; put the figures in the handoff; send them after it | After it. An evacuated host is usually switched off next, and a larger handoff would lengthen the gap in traffic |
| Identity | The VM's id; its id and epoch | Both, because a later VM with the same id may be another tenant's |
