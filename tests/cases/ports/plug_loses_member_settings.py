#!/usr/bin/env python3
"""`port plug` of a bridge's member gives the uplink default settings, so the guest loses its isolation.

Trigger: an isolated TAP is adopted, and its VM's rules allow every datagram.
Expected (docs/hypervisor.md, Ports): the guest reaches another isolated member only once the uplink's flag is cleared.
--open-vswitch: the members are `protected`. A repeat without the first command's `--vlan` is refused. A TAP that returns to the
switch is down until a repeat removes it, and a port whose peer has left the switch has a fault.
"""

import sys

from driver.libvirt_bridges import GUEST_IP, GUEST_MAC, run_bridge_case
from driver.waiting import poll_condition
from testbed.cluster import create_rule

USES_OPEN_VSWITCH = "--open-vswitch" in sys.argv


def set_isolation(machine, name, is_isolated):
    if machine.switch:
        machine.switch.configure("set", "Port", name, f"protected={str(is_isolated).lower()}", "tag=7")
    else:
        machine.namespace.run_command("bridge", "link", "set", "dev", name, "isolated", "on" if is_isolated else "off")


def check_case(machine):
    machine.cluster.create_vm("web", machine.host, [create_rule("out", "egress", "udp")], GUEST_MAC, [GUEST_IP])
    for tap in ("tap0", "peer"):
        set_isolation(machine, tap, True)
    command, violations = ("plug", "web", "--tap", "tap0", "--bridge", "br0"), []
    options = ("--vlan", "7") if machine.switch else ()
    for attempt in ("the command", "its repeat"):
        if (result := machine.try_port_command(*command, *options)).returncode != 0:
            raise RuntimeError(result.stderr)
        if machine.can_guest_reach_peer():
            violations.append(f"the guest is not isolated after {attempt}")
    uplink = machine.host.run_local_command("port", "list")[0]["uplink"]
    set_isolation(machine, uplink.replace("ewu", "ewo" if machine.switch else "ewb"), False)
    if not poll_condition(machine.can_guest_reach_peer):
        violations.append("the guest has no network")
    if not machine.switch:
        return violations
    if machine.try_port_command(*command).returncode != 4:
        violations.append("a repeat without --vlan has kept the VLAN of the earlier command")
    machine.switch.configure("add-port", "br0", "tap0")
    if not poll_condition(lambda: not machine.namespace.run_command("ip", "link", "show", "tap0", "up").strip()):
        violations.append("the TAP stays up in the switch")
    machine.switch.configure("set", "Port", "tap0", "tag=7")
    if machine.try_port_command(*command, *options).returncode != 0 or not poll_condition(machine.can_guest_reach_peer):
        violations.append("a repeat does not restore the port")
    machine.switch.configure("del-port", uplink.replace("ewu", "ewo"))
    if not machine.host.run_local_command("port", "list")[0]["disconnections"]:
        violations.append("a port whose peer has left the switch has no fault")
    return violations


run_bridge_case(check_case, USES_OPEN_VSWITCH)
