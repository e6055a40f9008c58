# Making the agent the only path, and measuring it

## The host's stack

A TAP outside any bridge is still an interface of the host, and a packet socket only copies frames. With no further measure, a VM reaches
every address of its host and the host reaches the VM, whatever the gate says; `scripts/check_ports.py` shows both.

- Sysctls (`disable_ipv6`, `rp_filter`, no ARP) cover one protocol each, and not a later `ip link set master`.
- A namespace per VM moves the problem to the hypervisor's configuration.
- **Chosen:** two classic BPF programs in `tc`. Ingress drops everything, after packet sockets have seen it. Egress passes only frames with
  the agent's socket mark. They outlive the agent, need no `CAP_BPF`, and take 3 to 4% of a saturated core.

The same filter would cut a host off if its own NIC were named as an uplink, so an interface with an address or a master is refused. Ports
are recorded with the boot id and the interface indexes, because after a crash the name `tap0` may belong to another VM.

## A fair comparison with nftables

A list of 20,000 rules gives 2,000 to 2,600 new flows/s, which makes any goal trivial. Concatenated interval sets are the best that nftables
has. They refuse some overlapping elements, so the rules are spread over four or five sets, and they cannot express priorities. They reach
48,000 flows/s on `acl2` and 6,500 on `fw1`. nft 1.0.6 emits a byte-order operation for `meta l4proto` in such a key, which the kernel
refuses; `ip protocol` works.

On veth, a kernel filter runs on the sender's core while the agent has its own. Receive packet steering gives each filter one core, but has
effects of its own in a virtual machine:

| Setup, `acl2`, 1000 new flows/s | Agent | Interval sets | Bridge |
|---|---|---|---|
| Steering, and the VM's side steered to a third core (one run) | 142 | 38 | 276 |
| Steering, frames dropped on arrival in the VM | 176 | 48 | 519 |
| No steering | 275 | 49 | 268 |

- In the first row, 27% of the core went to sending inter-processor interrupts.
- With steering, a fixed high offered rate measures receive livelock: at 421,000 offered, the agent delivered 20,000. The benchmark therefore
  raises the rate until delivery falls. Its first steps were too coarse, and reported the same 153,200 six times.
- In a saturated profile the agent's own code has about 1% of the samples. The rest is the kernel: softirq entry for each transmitted frame
  (52%), queueing and socket buffers. A faster classifier gains nothing here; only another kind of port would, such as AF_XDP on a
  physical NIC or vhost-user.
