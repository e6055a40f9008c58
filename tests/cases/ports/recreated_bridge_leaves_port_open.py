"""After the host's bridge is created anew, a guest has no network and talks to the host's stack, while its port is reported `open`.

Trigger: the bridge is deleted and created again, as `ifdown br0; ifup br0` or `systemctl restart networking` does. libvirtd is then
restarted, which is how libvirt reconnects the TAPs of other guests.
Expected: `open` means that frames pass (docs/hypervisor.md, Port state), so the state or the traffic must change. A port is
disconnected from the host's own stack (docs/hypervisor.md, Filters).
Got: nobody puts the uplink's peer back on the bridge, and `vm ports` shows `open` without a fault, so EpochwallPortNotWorking cannot fire.
The peer is up without a filter, and the guest opens a connection to the host's management address, which is on no guest network.
--control: the bridge stays.
"""

import json
import socket
import time

from check_libvirt import OUTBOUND_PORT
from driver.libvirt_guests import GUEST_IP, VM, run_libvirt_case


def can_guest_reach_host(host):
    with host.namespace.create_socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as capture:
        capture.settimeout(0.2)
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            try:
                if capture.recvfrom(2048)[1][0] == GUEST_IP:
                    return True
            except TimeoutError:
                continue
    return False


def check_case(scenario, arguments):
    host, violations = scenario.source, []

    def create_bridge():
        host.namespace.run_ip("link add br0 up type bridge mcast_snooping 0", "link set br0-nic master br0")
        # The host has no address on this bridge, and ignores what the bridge passes up to it.
        host.namespace.run_command(
            "sh", "-ec", "tc qdisc add dev br0 clsact; tc filter add dev br0 ingress bpf da bytecode '1,6 0 0 2'"
        )

    host.namespace.run_ip("link delete br0")
    create_bridge()
    scenario.create_vm()
    scenario.boot_guest()
    # The VM's rules allow this port to any address.
    scenario.run_in_guest(f"""ip route add 192.0.2.0/24 dev eth0
        (while true; do nc -w 1 {host.agent.address} {OUTBOUND_PORT}; sleep 0.2; done) </dev/null >/dev/null 2>&1 &""")
    if not arguments.control:
        host.namespace.run_ip("link delete br0")
        create_bridge()
    scenario.restart_libvirt(host)
    is_reachable = scenario.is_guest_reachable(timeout_s=20)
    (nic,) = json.loads(scenario.run_client("vm", "ports", VM))["nics"]
    if not is_reachable and nic["state"] == "open":
        violations.append(f"the guest has no traffic, and `vm ports` shows {nic}")
    if can_guest_reach_host(host):
        violations.append(f"the host's stack receives the guest's segments to {host.agent.address}")
    return violations


run_libvirt_case(check_case)
