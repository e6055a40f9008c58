"""A hot-plugged interface without a TAP is never disabled, so it bypasses the firewall for as long as the guest runs.

Trigger: `virsh attach-device` of `<interface type='user'>` to a filtered domain, while every daemon is healthy.
Expected: "The service sets an interface down if it cannot plug it", and libvirt connects another type without a filter only
"until the service has set it down" (docs/libvirt.md, Hot-plug a NIC).
Got: 15 s later the guest opens TCP connections that no rule allows, to the host's loopback and to the management network.
`vm ports` shows nothing of that interface.
--control: the interface has the type `bridge`, whose TAP the service sets down.
"""

import socket
import time

from check_libvirt import UNKNOWN_MAC, format_interface
from driver.libvirt_guests import VM, print_step, run_libvirt_case
from testbed.cluster import STORE_IP

DENIED_PORT, USER_NETWORK_GATEWAY = 2323, "10.0.2.2"


def check_case(scenario, arguments):
    host = scenario.source
    scenario.create_vm()
    scenario.boot_guest()
    device = format_interface("user", UNKNOWN_MAC)
    if arguments.control:
        device = format_interface("bridge", UNKNOWN_MAC, "<source bridge='br1'/>")
    if (result := host.try_virsh("attach-device", VM, scenario.write_file(device))).returncode != 0:
        raise RuntimeError(result.stderr)
    time.sleep(15)
    scenario.run_in_guest(f"ip address add 10.0.2.15/24 dev eth1; ip route add default via {USER_NETWORK_GATEWAY}")
    print_step(f"vm ports: {scenario.run_client('vm', 'ports', VM).strip()}")
    violations = []
    for description, namespace, listen_address, address in (
        ("the host's loopback", host.namespace, "127.0.0.1", USER_NETWORK_GATEWAY),
        ("the store's machine", scenario.cluster.control, STORE_IP, STORE_IP),
    ):
        with namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM) as listener:
            listener.bind((listen_address, DENIED_PORT))
            listener.listen()
            listener.settimeout(4)
            scenario.run_in_guest(f"(echo denied | nc -w 2 {address} {DENIED_PORT}) >/dev/null 2>&1 &")
            try:
                violations.append(f"{description} received {listener.accept()[0].recv(16)!r} from the guest")
            except TimeoutError:
                pass
    return violations


run_libvirt_case(check_case)
