# Verdicts on leads about host states, distance and stalled output

"Run" means on real processes, in a development build on a busy machine. These replace the same rows of the verdicts on [leases](verdicts-leases.md) and [migrations](verdicts-migration.md).

| Item | Verdict | Evidence |
|---|---|---|
| A host near its witnesses and far from its relays loses its lease | [Reproduced and fixed](bug-host-far-from-relays.md) | Run, simulation |
| A whole state is built under the apply lock | True, and a known issue | `large_state_is_built_in_bounded_steps` |
| A state over 1 GiB is withheld without a log line | It is [logged](bug-withheld-state-is-not-logged.md). That it is withheld is a known issue | Unit tests only |
| A witness's key forges renewals after its revocation | A stated limit, and no bug. The promises assume that nodes do not lie, and [security.md](../docs/security.md#roles) gives this effect and its remedy. What forges is the secret that the thief has read, which no revocation can take back; replacing it without a restore would be a feature | Read |
| A cutover skips its wait if the target has no session | [Reproduced and fixed](bug-cutover-to-target-without-session.md) | Run |
| A leader that reaches exactly half of the relays never hands over | True, as documented, and harmless: hosts move to the relays that it reaches. With two of four cut off, all 320 changes on eight hosts were enforced, the slowest in 1.9 s, and no packet was dropped. A fleet that half of its relays cannot hold was not tried | Ran `leader_with_half_of_relays` |
| Logging and the write of the session secrets block the event thread | [Both reproduced and fixed](bug-blocked-output-stops-agent.md) | Run |
| Bug 67 has no Rust test | It has one now, which fails with the scan put back | Test |
| `port detach` on the source during the copy lowers a vhost-user link | [Reproduced and fixed](bug-source-port-detach-lowers-link.md) | Ran `source_port_detach_lowers_link` |
| A failure between the abort and the new staging of a recovered migration | [Fixed](bug-killed-restaging-forgets-target.md) | Ran `killed_restaging_forgets_target` |
| A cordon refuses the return to the source after a mistaken cutover | No bug: that return is a placement, which a cordon is promised to refuse. The refusal names the command that lifts it | Read |
