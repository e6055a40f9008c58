# Verdicts on leads about host states, distance and stalled output

"Run" means on real processes, in a development build on a busy machine. These replace the same rows of the verdicts on [leases](verdicts-leases.md) and [migrations](verdicts-migration.md).

| Item | Verdict | Evidence |
|---|---|---|
| A host near its witnesses and far from its relays loses its lease | [Reproduced and fixed](bug-host-far-from-relays.md) | Run, simulation |
| A whole state is built under the apply lock | [Fixed](bug-large-state-is-built-in-one-event.md) | `large_state_is_built_in_bounded_steps` |
| A state over 1 GiB is withheld without a log line | It is [logged](bug-withheld-state-is-not-logged.md), and [VMs can no longer fill it](bug-vms-exceed-the-state-limit.md). References still can, which is a known issue | Rust tests only |
| Edits while hundreds of VMs are staged | [Fixed](bug-edits-of-staged-vms-expire-lease.md) | Run, simulation |
| Takeovers put a distant host on probation; so does a distance from the relays alone, or a sudden one | [Fixed](bug-takeover-of-distant-host.md) | The first run, the others in the simulation |
| `host_that_loses_every_relay_delays_changes_by_one_lease_in_all` is marginal | It is deterministic, and has little room at a lease of 2 s, where a provisional lease is 500 ms. Its worst seed had two waits, 1.43 s and 0.88 s, against the bound of 2.5 s. Every other one stayed below 2.1 s, and at a lease of 5 s the worst was 5.18 s of 5.5 s. Why a ping at each switch of links gave 2.8 s was not found | Simulation, measured before the ping of each new link; it passes with that ping |
| A witness's key forges renewals after its revocation | A stated limit, and no bug. The promises assume that nodes do not lie, and [security.md](../../docs/security.md#roles) gives this effect and its remedy. What forges is the secret that the thief has read, which no revocation can take back; replacing it without a restore would be a feature | Read |
| A cutover skips its wait if the target has no session | [Reproduced and fixed](bug-cutover-to-target-without-session.md) | Run |
| A leader that reaches exactly half of the relays never hands over | True, as documented, and harmless: hosts move to the relays that it reaches. With two of four cut off, all 320 changes on eight hosts were enforced, the slowest in 1.9 s, and no packet was dropped. A fleet that half of its relays cannot hold was not tried | Ran `leader_with_half_of_relays` |
| Logging and the write of the session secrets block the event thread | [Both reproduced and fixed](bug-blocked-output-stops-agent.md) | Run |
| Bug 67 has no Rust test | It has one now, which fails with the scan put back | Test |
| `port detach` on the source during the copy lowers a vhost-user link | [Reproduced and fixed](bug-source-port-detach-lowers-link.md) | Ran `source_port_detach_lowers_link` |
| A failure between the abort and the new staging of a recovered migration | [Fixed](bug-killed-restaging-forgets-target.md) | Ran `killed_restaging_forgets_target` |
| A cordon refuses the return to the source after a mistaken cutover | No bug: that return is a placement, which a cordon is promised to refuse. The refusal names the command that lifts it | Read |
