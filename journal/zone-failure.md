# The death of a zone, with shared witnesses

A third of the hosts, relays and witnesses, and the leader, are killed during a burst, and return 13 s later. Every figure is from single local runs on eight CPUs of a shared machine, with a lease of 5 s. Nothing was run at 100,000 hosts.

```sh
epochwall bench fleet --swarm --real-hosts 60 --scenario region --hosts 20000 --window 1 \
    --phase rule-burst,seconds=8 --phase rule-burst,seconds=32,kill-zone-at=3,kill-leader-at=3,return-at=16
```

That is 1,100 writes a second. The run with 600 real agents had 300. A killed process closes its sockets, so the election needs no timeout; a dead machine adds one.

## The death

| Goal | 20,000 hosts | 600 real agents |
|---|---|---|
| Changes on healthy hosts wait only for the election | Not reported separately for simulated hosts | At most 44 ms |
| The others wait one lease more | At most 5.2 s | At most 5.1 s |
| No healthy host drops a packet | None | None |

The suspects were the floors of 6,700 hosts at once, and the 5,000 changes that wait for them. Neither showed, and no write was refused, so the fencer is unchanged.
The sessions expire together, and later changes do not wait. A VM that is created on a dead host times out.

## The return

**Both goals are missed in the swarm:** a p99 within three times, and every gate open within two leases. [Returning hosts](returning-hosts.md) explains the attempts.

| Attempt | p99 of narrow changes in each second of the return, ms | Writes refused with 429 | Last gate |
|---|---|---|---|
| None | Up to 18,400 | 9,476 | Some still closed after 56 s |
| Sessions open within a window, which a fetching host leaves after 3 s | Up to 10,600 | 729 | 3,871 of 6,660 hosts after 53 s |
| It leaves after 10 s | Up to 2,100, against 105 without a fault | None | 41 s |

These include the changes on the returning hosts, which most changes have. Two threads simulate those hosts and their relays, and loading the same fleet takes 47 s, so the swarm cannot show two leases.

With real agents, changes on healthy hosts had a p99 of 1.4 s for 4 s, and then of 49 ms, against 68 before the fault. The 200 agents start on the same eight CPUs as all other nodes, so that is also no measurement of the store.
One further run of each kind was discarded, because its phase without a fault already took 0.7 to 3.7 s.

`loss_of_the_leaders_zone_costs_other_changes_the_election_and_its_own_one_lease` asserts all but the p99 in the simulation, and `epochwall check --zones 3` has the scopes `leader-zone` and `follower-zone`.
