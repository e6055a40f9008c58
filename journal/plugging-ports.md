# Plugging ports, OVN, and libvirt's bandwidth limits

## Problem

An operator needed five `ip` commands in the right order. Their mistakes each had a case: an uplink of MTU 1500 lost jumbo frames, an uplink that was up too early took an address from the
VMs' router, and a TAP that was up too early joined the guest to the host. Nobody had run a port in front of OVN. And a libvirt domain with `<bandwidth><outbound>` did not start.

## Who creates the interfaces

| Option | Result |
|---|---|
| The agent, as one request | Its unit has no access to Open vSwitch's socket, and should get none. A crash would need a journal of half-made interfaces |
| **The calling process, with no record** | Chosen. The names come from a hash of the host, the VM and the NIC, so a repeat or `port unplug` finds whatever an interruption has left |

A TAP has the caller's name, which cannot show who created it. It is created under a derived name, gets an alias, and is then renamed. An ownerless persistent TAP can be opened by any user, so it gets an owner.

`scripts/check_plug.py` kills the command after each of its 19 runs of `ip` and `tc`, and the agent after each of its 10 or 11, with a new and with a bridged TAP. A frame from the TAP then never reaches the host.
The manual adoption had such a window, between `nomaster` and `port attach`. The command sets the TAP down first.

## OVN

It worked with no change to the filter. OVN binds the uplink's peer by its `iface-id`, and its `rarp` activation sees the guest's announcement, because the gate opens before the guest resumes.
With three chassis on the user-space datapath and an emulated guest, TCP paused for 246 and 275 ms in two migrations, on a loaded machine. That is one retransmission timeout.

That datapath reads a member through a packet socket, which has two consequences. It completes no offloads, so the uplink's are turned off. And the host's stack still receives each frame, so the peer gets a filter too.
The kernel's datapath was not run: the test kernel lacks it.

## Bandwidth limits

libvirt deletes and adds an `ingress` qdisc with a policer. That has two obstacles: Linux refuses it beside the port's `clsact`, and the port takes each frame before any qdisc.

| Option | Result |
|---|---|
| Put the port's filters in an `ingress` qdisc | libvirt deletes it, which opens the host to the guest |
| Filters of nftables' `netdev` family, which follow `tc` | `flush ruleset` opens the host likewise, and the flow cache still precedes the policer |
| A bridge for each NIC, with the port behind it | Every limit works unchanged, but every frame crosses another bridge, and UDP fragmentation offload is lost. Not built |
| Translate the domain's XML into an option | libvirt's own command still fails, and `virsh domiftune` is missed |
| **A tcx program isolates the TAP, and the uplink shares the policer** | Chosen. tcx needs no qdisc. An action is an object with an index, so the uplink's egress runs the very policer that libvirt made, for cached and uncached frames |

The agent learns of changes through netlink, so a new limit applies some milliseconds after libvirt's command. Where it cannot apply one, the TAP keeps `clsact`, and libvirt fails instead of setting a limit without effect.

A process without `CAP_SYS_ADMIN` cannot read a program's name, so the id is recorded in an alternative name of the TAP. A record in the data directory would be lost while the program stays.
`port detach` goes back to `tc` filters, because release 0.3 documents their deletion. That costs time: 120 detachments took 21.7 s instead of 16.1 s, in one run each on a loaded machine.

The test kernel has no policer, so the check shapes through an `ifb` interface there. Under software emulation with Debian's Linux 6.12, the same check passed with libvirt's `tc` commands and the real policer, with the cache on and off.
An inbound limit of 100 kB/s gave 94 and 97 kB/s. libvirt itself was not run with a limit.
