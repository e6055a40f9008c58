# Verdicts: ports and the local API

| Item | Verdict | Evidence |
|---|---|---|
| UDP fragmentation offload on a TAP | Fixed, except for a first datagram behind another frame | Run; [the journal](bug-tap-port-drops-fragmentation-offload.md) has the rejected designs |
| A takeover with a lower `--max-connections` drops short UDP flows | Reproduced and [fixed](bug-takeover-evicts-short-flows.md) | Run |
| `local release` repeated after the cutover gets 409 | [Fixed](bug-release-repeated-after-cutover.md) | Run: `release_repeated_after_cutover_is_refused` |
| The QEMU driver resumes a guest that its owner paused | Reproduced and [fixed](bug-migration-resumes-paused-guest.md) for a driver that sees the pause | Run |
| One vhost-user socket twice, through a symbolic link | Reproduced and [fixed](bug-port-attach-accepts-used-sides.md) | Run |
| An interface with an address of link scope | Reproduced and [fixed](bug-port-attach-accepts-used-sides.md) for IPv4. One of IPv6 must be accepted, because the kernel assigns it | Run |
| Held fragments are lost in a takeover | Reproduced and [fixed](bug-takeover-loses-held-fragments.md) | Run, in a test of the datapath |
