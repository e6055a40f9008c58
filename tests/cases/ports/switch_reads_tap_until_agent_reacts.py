#!/usr/bin/env python3
"""A port's TAP that another program adds to a user-space switch is unfiltered until the agent sets it down.

Trigger: `ovs-vsctl add-port` of a plugged TAP while the agent is down.
Expected (docs/hypervisor.md, Ports): only the agent passes the guest's frames.
Got: the switch delivers the datagrams of a VM without rules, because its packet socket precedes every filter.
"""

from driver.libvirt_bridges import GUEST_IP, GUEST_MAC, run_bridge_case


def check_case(machine):
    machine.cluster.create_vm("web", machine.host, [], GUEST_MAC, [GUEST_IP])
    if (result := machine.try_port_command("plug", "web", "--tap", "tap0", "--bridge", "br0")).returncode != 0:
        raise RuntimeError(result.stderr)
    machine.host.kill_agent()
    machine.switch.configure("add-port", "br0", "tap0")
    has_passed = any(machine.can_guest_reach_peer() for _ in range(5))
    return has_passed, f"denied datagrams {'pass' if has_passed else 'are dropped'}"


run_bridge_case(check_case, uses_open_vswitch=True)
