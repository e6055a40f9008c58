#!/usr/bin/env python3
"""A hot-plugged interface without a TAP has the MAC address of a plugged one, and stays unfiltered.

Trigger: `virsh attach-device` of `<interface type='user'>` with the primary NIC's address.
Expected (docs/libvirt.md, Hot-plug a NIC): the service disables that NIC, and not the plugged one.
"""

import socket

from check_libvirt import GUEST_MAC, format_interface
from driver.libvirt_guests import VM, becomes_true, run_libvirt_case

DENIED_PORT, USER_NETWORK_GATEWAY = 2323, "10.0.2.2"


def check_case(scenario, _):
    host = scenario.source
    scenario.create_vm()
    scenario.boot_guest()
    host.kill_service()
    host.run_virsh("attach-device", VM, scenario.write_file(format_interface("user", GUEST_MAC)))

    def can_reach_host():
        with host.namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            listener.bind(("127.0.0.1", DENIED_PORT))
            listener.listen()
            listener.settimeout(4)
            scenario.run_in_guest(f"""ip link set eth1 up; ip address add 10.0.2.15/24 dev eth1
                (echo denied | nc -w 2 {USER_NETWORK_GATEWAY} {DENIED_PORT}) >/dev/null 2>&1 &""")
            try:
                listener.accept()[0].close()
            except TimeoutError:
                return False
            return True

    if not becomes_true(can_reach_host, 60):
        raise RuntimeError("the case cannot see the unfiltered NIC")
    host.start_service()
    violations = [] if becomes_true(lambda: not can_reach_host(), 30) else ["the guest reaches the host's loopback"]
    if "down" in scenario.run_in_guest("cat /sys/class/net/eth0/operstate") or not scenario.is_guest_reachable():
        violations.append("the plugged NIC was disabled")
    return violations


run_libvirt_case(check_case)
