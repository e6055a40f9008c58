# Isolating a TAP from its creation

**Problem.** libvirt creates a hot-plugged TAP, sets it up and passes it to QEMU without any hook. Nova names no script. The guest then reached the host's stack in 8 of 10 hot-plugs on a busy host,
and for as long as the service was down. So the filter has to exist before the interface, and without a process.

| Option | Verdict |
|---|---|
| React faster, from netlink or udev | Both are asynchronous, and the first needs the service. The service now does set the TAP down before any wait |
| A `netdev` chain for the devices `tap*` | It would cover every protocol, but wildcard hooks need a far later kernel than Debian 12's |
| `net.ipv4.conf.default` and its IPv6 twin | They change every new interface of the host |
| nftables rules for the names `tap*` and `vnet*` | A domain's XML can name its TAP freely, and a VPN's is `tap0` |
| Rules for every TAP that lacks a route back (`fib`) | It needs no exemptions, but `fe80::/64` is routed through every TAP, the `arp` family has no `fib`, and a routed plugin adds the guest's route first |
| **Rules for every Ethernet TAP, with a set of exemptions** | Chosen. It fails closed, and the service only ever has to add exemptions |

The exemptions are the TAPs of domains that the hook does not follow, by index, and TAPs with an address of the host, also by name. So a switch or a VPN that creates its TAP again
while the service is down does not cut the host off. An interface group other than the default exempts a TAP without any state.

In the `bridge` family the rules name only `vnet*`, because an agent's TAP uplinks and other programs' TAPs are members too.

The hook installs the tables if they are missing, so a filtered guest never runs without them. The service listens to nftables' notifications, and compares the listing with the one after its last write.

**Wrong guess:** that one `nft` script can list three tables. nftables 1.0.6 then finds only the last.

**Limits.** A TAP to which libvirt itself gives an address, through `<source><ip>`, and whose name is not libvirt's, is exempt until the service sets it down. A `flush ruleset` while the service is down lasts until its start or the next domain's.
Packet sockets of the host still see the frames.

**Cost.** A sender's time for one 64-byte frame through two veth pairs and a bridge, in 15 alternating runs of 100,000 on a machine with a load of 100: a median of 4.66 µs with the rules and 4.41 µs without, and at best 4.03 and 3.69 µs.
Only hosts with the libvirt service have the rules, and the path between a port's TAP and its uplink crosses none of their hooks.
