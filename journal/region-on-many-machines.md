# 100,000 real agents on separate machines

## The questions

One 32-core machine carries 100,000 hosts only as a [swarm](region-final-runs.md). Its hosts have no sockets, indexes or disks, its links no delay, and it shares the store's cores. So it leaves these questions:

1. Does the swarm's result hold over real links, with 2 ms between three zones? The goal is a p99 within 1.5 times that of the bare floor on the same machines.
2. Restarting every relay made a quarter of the swarm's hosts drop traffic. Did the saturated swarm cause that, or does it happen with real relays?
3. `refresh` and `vm-burst` failed operations beside 1,000 real agents, and none beside 100. Do they fail when the store has its own machines?
4. Does `epochwall check` pass with power losses that drop unsynchronized writes, on the same machines?

The second did not appear with 12,000 hosts, so a smaller fleet does not answer it.

| Role | Machines | Cores each | Why no fewer |
|---|---|---|---|
| Store nodes; the driver | 3; 1 | 8 | The leader takes 5 to 6 cores in the swarm |
| Relays | 51 | 2 | Half of the manual's number: each machine's tunnel is one thread |
| Witnesses | 5 | 2 | The same, for the renewals |
| Agents, 1,667 on each | 60 | 8 | Memory: 4 GiB a core leave 19 MiB for each agent |
