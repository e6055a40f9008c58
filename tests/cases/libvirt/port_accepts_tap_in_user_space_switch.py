"""A TAP that is a member of a user-space bridge of Open vSwitch gets a port, and its frames bypass that port.

Trigger: `port attach` of such a TAP. With --plug, `port plug` with another, Linux bridge.
Expected: "An interface is refused if it ... belongs to a bridge" (docs/hypervisor.md, Attaching your own interfaces), as it is for a
Linux bridge. Otherwise "nothing passes" but through the agent.
Got: the command exits with 0, the port's state is `open`, and the switch delivers datagrams of a VM that has no rule.
--control: the TAP is taken off the switch first.
"""

import sys

from driver.case import IS_CONTROL
from driver.libvirt_bridges import GUEST_IP, GUEST_MAC, run_bridge_case


def check_case(machine):
    machine.cluster.create_vm("web", machine.host, [], GUEST_MAC, [GUEST_IP])
    machine.namespace.run_ip(
        "link add br1 up type bridge", "link add uplink up type veth peer name uplink-br", "link set uplink-br up"
    )
    machine.switch.configure("add-port", "br0", "uplink-br")
    if IS_CONTROL:
        machine.switch.configure("del-port", "tap0")
    arguments = ("plug", "web", "--bridge", "br1") if "--plug" in sys.argv else ("attach", "web", "--uplink", "uplink")
    result = machine.try_port_command(*arguments, "--tap", "tap0")
    if result.returncode != 0:
        return False, f"the command was refused: {result.stderr.strip()}"
    state = machine.cluster.control.run_command(*machine.cluster.get_client_command("vm", "ports", "web")).strip()
    has_passed = machine.can_guest_reach_peer()
    return (
        has_passed,
        f"the command exited with 0, `vm ports` shows {state}, and denied datagrams {'pass' if has_passed else 'are dropped'}",
    )


run_bridge_case(check_case, uses_open_vswitch=True)
