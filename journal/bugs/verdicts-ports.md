# Verdicts: ports and the local API

| Item | Verdict | Evidence |
|---|---|---|
| UDP fragmentation offload on a TAP | [Fixed](bug-tap-port-drops-fragmentation-offload.md), also for a first datagram behind another frame | Run |
| Offloaded datagrams on an IPv4 uplink with an MTU below 1,280 | Reproduced and [fixed](bug-tap-port-drops-fragmentation-offload.md) | Run, in a test of the datapath on a TAP and a veth |
| A takeover forgets datagrams in transit, neighbors and DHCP requests | Reproduced and [fixed](bug-takeover-drops-fragmented-datagram.md) | Run |
| A takeover loses frames on a busy ring | [Narrowed](bug-110-takeover-loses-frames.md). A fix of the last pause between the processes was [undone](bug-port-lock-regressions.md). That pause and a preempted worker are known issues | Run and traced |
| A libvirt domain with `<bandwidth><outbound>` does not start on an attached TAP | Reproduced; a known issue. No fix was built. With an `ingress` qdisc in place of `clsact`, libvirt's `tc qdisc del` would remove the port's isolation. With tcx or nftables the domain would start, but unlimited, because a packet socket reads frames before libvirt's policer. A fix needs a rate limit in the port | Run with libvirt 9.0, and as `attached_tap_refuses_libvirt_bandwidth`; the alternatives were only reasoned |
| A takeover with a lower `--max-connections` drops short UDP flows | Reproduced and [fixed](bug-takeover-evicts-short-flows.md) | Run |
| `local release` repeated after the cutover gets 409 | [Fixed](bug-release-repeated-after-cutover.md) | Run: `release_repeated_after_cutover_is_refused` |
| The QEMU driver resumes a guest that its owner paused | Reproduced and [fixed](bug-migration-resumes-paused-guest.md) for a driver that sees the pause | Run |
| One vhost-user socket twice, through a symbolic link | Reproduced and [fixed](bug-port-attach-accepts-used-sides.md) | Run |
| An interface with an address of link scope | Reproduced and [fixed](bug-port-attach-accepts-used-sides.md) for IPv4. One of IPv6 must be accepted, because the kernel assigns it | Run |
| Held fragments are lost in a takeover | Reproduced and [fixed](bug-takeover-loses-held-fragments.md) | Run, in a test of the datapath |
