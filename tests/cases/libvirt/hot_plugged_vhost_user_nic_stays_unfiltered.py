#!/usr/bin/env python3
"""A hot-plugged vhost-user NIC is never disabled, and passes every frame for as long as the domain runs.

Trigger: `virsh attach-device` of `<interface type='vhostuser'>` to a filtered domain, while every daemon is healthy. libvirt 9.0 refuses
the service's `domif-setlink` for that type. The switch behind the socket is a port of the other host's agent that allows all TCP.
Expected (docs/libvirt.md, Hot-plug a NIC): the service "sets the link of any other interface down".
--reconnect: the interface has `<link state='down'/>`, and the switch reconnects. QEMU raises the link, and libvirt still shows `down`.
--control: the interface has the primary NIC's MAC address, so the service uses QEMU's `set_link`.
"""

import socket
import time

from check_libvirt import GUEST_MAC, INTERFACE_XML, NETWORKS, SECOND_GUEST_IP, format_interface
from driver.libvirt_guests import GUEST_IP, VM, becomes_true, run_libvirt_case
from testbed.cluster import create_rule
from testbed.namespaces import check_condition

DENIED_PORT, (SECOND_MAC, _, CLIENT_ADDRESS) = 2323, NETWORKS["br1"]
SHARED_MEMORY_XML = "<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>"


def check_case(scenario, arguments):
    host, switch, path = scenario.source, scenario.target, scenario.testbed.directory / "switch.sock"
    scenario.create_vm()
    definition = scenario.write_domain(VM, INTERFACE_XML).read_text().replace("<os>", f"{SHARED_MEMORY_XML}<os>")
    host.run_virsh("create", scenario.write_file(definition))
    scenario.wait_for_guest(GUEST_IP)
    rules = [create_rule(direction, direction, "tcp") for direction in ("ingress", "egress")]
    scenario.cluster.create_vm("switch", switch.agent, rules, SECOND_MAC, [SECOND_GUEST_IP])
    switch.namespace.run_ip("link add uplink up type veth peer name member", "link set member up master br1")

    def connect_switch():
        switch.agent.run_local_command("port", "attach", "switch", "--vhost-user", path, "--uplink", "uplink")

    def can_reach_denied_port():
        with scenario.client.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind((CLIENT_ADDRESS, DENIED_PORT))
            listener.listen()
            listener.settimeout(4)
            scenario.run_in_guest(f"""ip link set eth1 address {SECOND_MAC}; ip link set eth1 up
                ip address add {SECOND_GUEST_IP}/24 dev eth1
                (echo denied | nc -w 3 {CLIENT_ADDRESS} {DENIED_PORT}) >/dev/null 2>&1 &""")
            try:
                listener.accept()[0].close()
            except TimeoutError:
                return False
            return True

    connect_switch()
    content = f"<source type='unix' path='{path}' mode='server'/>" + (
        "<link state='down'/>" if arguments.reconnect else ""
    )
    device = format_interface("vhostuser", GUEST_MAC if arguments.control else SECOND_MAC, content)
    host.run_virsh("attach-device", VM, scenario.write_file(device))
    check_condition(
        becomes_true(lambda: "eth1" in scenario.run_in_guest("ls /sys/class/net"), 30), "the guest lacks eth1"
    )
    if arguments.reconnect:
        check_condition(not can_reach_denied_port(), "the link is up before the reconnection")
        switch.agent.run_local_command("port", "detach", "switch")
        connect_switch()
    # The service checks an idle domain every 5 s.
    time.sleep(12)
    if can_reach_denied_port():
        state = host.run_virsh("domif-getlink", VM, SECOND_MAC)
        return [f"after 12 s, the guest connects to the denied port {DENIED_PORT}; libvirt shows `{state}`"]
    return []


run_libvirt_case(check_case, "--reconnect")
