# Checking a port for as long as it exists

**Problem.** A port was checked when it was attached, and each later path had checks of its own: a repeat had none, a restart repeated those for an unknown interface, and the state looked at two flags.
Independent testers found nine ways in which other software then opened the host's stack, or stopped a port in the state `open`.

`port_defects.rs` now describes a correct port as the absence of defects. An attachment, its repeat, a start, a notification and a query of the state all use it. `port_repair.rs` repairs each defect, or sets the exposed interface down.

## How the agent reads the host

| Option | Verdict |
|---|---|
| `ip` and `tc`, as before | Each run takes 5 to 10 ms, a port needs about six, and they take names, which change |
| The crate `netlink-packet-route` | Not tried. It decodes every attribute of a message, where the agent needs about ten, and packet sockets and ethtool would need further crates |
| **Requests by index, with `rustix`** | Chosen. An inspection takes about 0.3 ms, on a thread that may block. Programs still make the rare changes of `tc` |

The kernel has no notification for a tcx program or a packet socket, so those are polled once a second.

| With 100 ports, at optimization level 1 on a busy machine | Idle CPU, just after the plugs | Repair of a deleted filter, median of 10 in each of three runs |
|---|---|---|
| Release 0.4, as a release build | 0.0 to 0.2% | Never |
| Every port at each notification and each second | 8.0 to 9.1% | 55 to 77 ms |
| Only the named ports, and every port for any other interface | 5.2 to 8.1% | 33 to 48 ms |
| **Also only one port for its uplink's peer** | 0.7 to 1.1% | 36 to 48 ms |

**Wrong guess:** that the poll was the cost. A bridge sends a notification for each member 15 s after it has joined, and each one had caused a scan.

A plug took 156 to 392 ms, against 173 to 253 ms with release 0.4, which is within the noise of that machine. `port list` took 33 to 132 ms instead of 11 to 18.

## What lasts longer than the agent

The host holds whatever a repair needs, so it needs no file and no format, and a crash loses nothing.

| Fact | Where |
|---|---|
| The guard's program id | An alternative name of the interface, as before |
| That the agent has set an interface down, and may set it up again | Another alternative name |
| The Linux bridge of an uplink's peer, and its flags | The peer's alias. The agent updates it when the operator changes them |
| The socket directory of the switch that `port plug` has used | The peer's alias |

## A user-space switch

Its member has no master, and the agent has no access to its database. It has a packet socket, as `tcpdump` and DHCP clients do, but that socket's four BPF instructions identify it.
The socket gets each frame before tcx does, so no filter helps. The agent sets the TAP down, and the libvirt service, which runs as root, deletes it from the switch.
Frames pass between the switch's bind and the agent's reaction. Only XDP precedes a packet socket, and it would hide the frames from the agent too.

## What is only reported

A flow cache whose program was detached, a peer that has left Open vSwitch, and one whose VLANs or static addresses are lost. No frame passes then. In the last two cases the settings are gone, and a guess could join another network.
