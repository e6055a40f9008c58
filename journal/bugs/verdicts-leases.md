# Verdicts on leases, relays and delivery

"Run" means on real processes, in a development build on a busy machine. "Test" means a Rust test or the simulation.

| Item | Verdict | Evidence |
|---|---|---|
| Early retirement by a claim | [Reproduced and fixed](bug-claim-retires-grant-during-handoff.md). It was no wrong answer | Test |
| The leader spins on a held state | [Reproduced and fixed](bug-held-large-state-spins-leader.md) | Unit test only |
| The 64 oldest entries starve fetches | [Reproduced and fixed](bug-busy-policies-starve-fetches.md). The queue is the agent's, not the relay's. An urgent fetch can still wait behind its own tenant's older ones | Test |
| Witnesses discard lower claims after a failed successor | Refuted: since [bug 8](bug-008-failed-takeover-claims-revision.md), a successor sends nothing before its commit point | Read; ran `failed_takeover_acknowledges_unenforced_change` |
| A relay and a store node with one id | Fixed with [bug 87](bug-087-shared-ids.md) | Test `relays_with_one_id_are_both_listed_and_one_outlives_the_other` |
| The takeover bugs in a takeover from 0.1 | Refuted for the successor: both kinds pass through `adopt_state`, which checks the clock and defers every action. A predecessor of 0.1 keeps its own behavior | Read |
| A takeover does not save `predecessors` | Refuted: `SavedAdditions` has them | Read |
| Witnesses learn no revocation | [Fixed](bug-witnesses-learn-no-revocation.md) | Test |
| A witness's key forges renewals after its revocation | True, and **not fixed**. It needs a stolen key, which the promises exclude, and a restore replaces the secret. A fix must give every live session a new key | Read |
| A floor outlasts the store | [Fixed](bug-floor-outlasts-store.md) for failed relays. It remains for a host that is cut off from working relays, which P6 excludes | Run, test |
| A distant host cannot hold its lease | [Fixed](bug-distant-host-cannot-hold-lease.md). **Open** for a host that is near its witnesses and far from its relays: with 500 ms on its links alone, it lost its lease | Run, test; the open part in the simulation only |
| A restart with 8,000 sets | [Fixed](bug-restart-with-many-sets.md): 1.2 to 1.3 s, against 0.6 s with one set | Run |
| Hundreds of VMs with thousands of sets delay a renewal | [Reproduced and fixed](bug-reference-edits-of-many-vms.md). With 1,000 VMs and 4,000 sets, the neighbor lost nothing | Run, test |
| A whole state is built under the apply lock | True, and **not fixed**. Another host's slowest write took 0.96 s in `tenant_references_block_host_restart` | Run |
| A state over 1 GiB is withheld without a log line | True, and **not fixed**. One tenant's default quota gives at most about 300 MB of references, so it needs several such tenants on one host, or about 14,000 VMs with 4,096 addresses each | Read and calculated |
| Bug 67 has no Rust test | **Partly.** `loading_vms_takes_linear_work` counts the state machine's allocations. The scan of bug 67 was in the agent's I/O layer and is not counted there, so only its case shows it | Test, not seen to fail; ran the case |
| NB7, leases lapse under CPU load | Reproduced through the event thread's own work, and fixed with the many VMs above. No fix exists for an agent that gets no CPU time for a lease: a host that does not renew must stop, or P1 fails. Renewals still share the thread | Run; the rest read |
| NB9, probation prolongs stalls | True, and kept: a host that stalled for 0.9 s of each second dropped traffic for 10.3 s of 24. Without probation it would delay other hosts' changes without end. P6 excludes it | Ran `ill_host` |
| NB10, slow builds close gates | True, with no fix: a change that a host cannot index is either never acknowledged, or that gate closes (P2). Only the gates that lag close | Read; test `gates_that_wait_for_their_turn_close_before_a_floor_ends_the_lease` |
| NB11, hostile sets stall a worker, and one tenant can take the set index | **Not reproduced or fixed.** The 4 ms are [measured](../set-index.md). The limit of 1 GiB is for the host, not for each tenant. Both cost speed, and change no verdict | Read |
| NC6, a flooding host | True, and **not fixed**: the budget is for each relay, and a batch of reports has no byte limit. It needs agents that lie. An honest cold start of 1,000 VMs under one policy was not measured apart | Read |
| NC7, `ill_host` under load | Not reproduced. Three runs passed, one with every process on two shared CPUs. Their worst late p99 was 222 ms. The limit is 300 ms, of which the lease of probation can take 200 ms, so 100 ms of scheduling delay would fail it | Run; the explanation is inferred |
| NC7, the other single failures | No new evidence; none was attempted again | Their journal files |
| Witnesses that restart while only the leader is cut off from them | Not reproduced or fixed. Fences wait, which the promise of progress allows without a majority of each set | Earlier reading |
| A handover for witnesses needs a voter with as many relays; repeated stalls of the leader suppress floors | Not reproduced or fixed. Both only delay changes | Earlier reading; ran `leader_stalls_suppress_floors`, which passes |
| Provisional leases last while a leader runs and the host reaches no relay | Intended: they bound that host's delay of changes, and P6 excludes it | Test `provisional_leases_last_until_the_host_reaches_a_relay` |
| A witness with a store node's id is refused without a log line | Not fixed. It is never ready, and its alert names the cause | Earlier reading |
| The extension rule of bug 85 is not in the lease model | Still so. It has a simulation test and a mutation | Read |
