# Verdicts on leads about commands, readiness and the QEMU driver

"Run" means on real processes, in a development build on a busy machine.

| Item | Verdict | Evidence |
|---|---|---|
| A repeated `vm migrate` resumes a paused guest | Reproduced. [Fixed](bug-migration-resumes-paused-guest.md) if any run saw the pause, and otherwise a known issue | Run: `repeated_migration_resumes_paused_guest` |
| A store node with a blocked stderr does not exit on a log error | Reproduced and [fixed](bug-blocked-stderr-keeps-failed-node.md) | Run: `blocked_stderr_keeps_failed_store` |
| A blocked stderr stalls other roles, such as lease renewals | Refuted. Every role logs through one queue, which delays a caller once for 100 ms | Run: `host_forwards_although_the_stderr_of_every_role_is_blocked`, for a store node with its witness, a relay and an agent. Read: a dedicated witness |
| A leader whose API port is blocked, or whose URL reaches no server, keeps leading | Reproduced and [fixed](bug-blocked-api-port-keeps-leader.md) | Run: `blocked_api_port_keeps_leader` |
| An expired certificate does not fail a follower's `/readyz` | Reproduced and [fixed](bug-expired-follower-is-ready.md) | Run |
| A follower of 0.2 drops `Epochwall-Unknown-State` | True, and the released program cannot change. The caller gets `live` and 0, as from a leader of 0.2, and the manual now says so. No refusal depends on the header | Read: 0.2 forwards a fixed list of headers, and `hosts.rs` uses it only to describe hosts |
| A revocation that times out lets the last operator token be revoked | Refuted: the log refuses that. The refused entry did lock the token out of a node without a leader, which is [fixed](bug-timed-out-token-revocation.md) | Run: `timed_out_revocation_blocks_status` |
| Swapped TAPs of one VM; a port replaced during the copy | Reproduced and [fixed](bug-migration-accepts-swapped-ports.md) | Run: `migration_accepts_swapped_ports` |
| The libvirt recipe resumes a paused guest | Reproduced, and [corrected](bug-migration-resumes-paused-guest.md) for a pause before the migration | Run, by hand |
| A libvirt domain with `<bandwidth><outbound>` does not start on an attached TAP | Reproduced, not fixed, and stated in the manual. libvirt's `ingress` qdisc and the port's `clsact` exclude each other. The port's filters remain | Run, by hand. Without a port, that step passed, and a later one failed because the kernel lacks the `police` action |
