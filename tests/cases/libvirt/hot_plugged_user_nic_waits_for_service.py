#!/usr/bin/env python3
"""A hot-plugged interface without a TAP is unfiltered until the service disables it.

Trigger: `virsh attach-device` of `<interface type='user'>`, against the advice of docs/libvirt.md, while the service is down.
Expected: no NIC of a filtered domain carries a frame without a filter.
Got: the guest connects to the host's loopback. libvirt has no hook that could refuse the hot-plug.
"""

import socket

from check_libvirt import UNKNOWN_MAC, format_interface
from driver.libvirt_guests import VM, run_libvirt_case

DENIED_PORT, USER_NETWORK_GATEWAY = 2323, "10.0.2.2"


def check_case(scenario, _):
    host = scenario.source
    scenario.create_vm()
    scenario.boot_guest()
    host.kill_service()
    if host.try_virsh("attach-device", VM, scenario.write_file(format_interface("user", UNKNOWN_MAC))).returncode != 0:
        return False, "the hot-plug was refused"
    with host.namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
        listener.bind(("127.0.0.1", DENIED_PORT))
        listener.listen()
        listener.settimeout(60)
        scenario.run_in_guest(f"""(while true; do ip link set eth1 up; ip address add 10.0.2.15/24 dev eth1
            nc -w 1 {USER_NETWORK_GATEWAY} {DENIED_PORT}; sleep 1; done) </dev/null >/dev/null 2>&1 &""")
        try:
            listener.accept()[0].close()
        except TimeoutError:
            return False, "the NIC carries no frame"
        return True, "the guest has connected to the host's loopback"


run_libvirt_case(check_case)
