"""A NIC that is hot-plugged without the script, as Nova does, reaches the host's stack and routes without any rule.

Trigger: `virsh attach-device` of an `ethernet` interface without `<script>`, while every daemon is healthy and eight other domains
start. Their hooks and the service share one lock. The guest configures the NIC at once and sends to the host's management address, and through the host to the store's. No rule allows either.
Expected: rules apply from the moment that the guest runs, and traffic is never wrongly allowed (README.md; docs/promises.md, P5).
Got: the host receives and routes the guest's packets until the service has plugged the port.
--service-down: the service is stopped during the hot-plug, and the guest completes TCP connections to the host.
--control: the interface names the script.
"""

import socket
import time

from check_libvirt import NETWORKS, SCRIPT_XML, SECOND_GUEST_IP, format_interface
from driver.libvirt_guests import VM, becomes_true, print_step, run_libvirt_case
from testbed.cluster import STORE_IP
from testbed.namespaces import check_condition

DENIED_PORT, ATTEMPT_COUNT, OTHER_DOMAIN_COUNT, SECOND_MAC = 2323, 5, 8, NETWORKS["br1"][0]


def count_denied_segments(capture):
    count = 0
    try:
        while True:
            packet, (source, _) = capture.recvfrom(2048)
            count += source == SECOND_GUEST_IP and int.from_bytes(packet[22:24]) == DENIED_PORT
    except BlockingIOError:
        return count


def check_case(scenario, arguments):
    host = scenario.source
    scenario.create_vm()
    scenario.run_client(
        "vm", "update", VM, "--nic", "data", "--network", "storage", "--mac", SECOND_MAC, "--addresses", SECOND_GUEST_IP
    )
    scenario.boot_guest()
    host.namespace.run_command("sysctl", "-q", "net.ipv4.ip_forward=1")
    captures = {}
    for name, namespace in (("the host", host.namespace), ("the store's machine", scenario.cluster.control)):
        captures[name] = namespace.create_socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
        captures[name].setblocking(False)
    # libvirt gives the TAP the guest's MAC address with fe as its first byte.
    tap_mac = f"fe{SECOND_MAC[2:]}"
    scenario.run_in_guest(f"""(while true; do
        until [ -e /sys/class/net/eth1 ]; do :; done
        ip link set eth1 up; ip address add {SECOND_GUEST_IP}/24 dev eth1
        ip route add 192.0.2.0/24 via 10.1.0.254 dev eth1; arp -i eth1 -s 10.1.0.254 {tap_mac}
        while [ -e /sys/class/net/eth1 ]; do
            nc -w 1 {host.agent.address} {DENIED_PORT} & nc -w 1 {STORE_IP} {DENIED_PORT} & usleep 100000
        done
    done) </dev/null >/dev/null 2>&1 &""")
    device = format_interface("ethernet", SECOND_MAC, SCRIPT_XML if arguments.control else "")
    violations, definitions = [], {}
    for index in range(0 if arguments.service_down else OTHER_DOMAIN_COUNT):
        name, mac = f"other-{index}", f"52:54:00:00:02:{index:02x}"
        scenario.create_vm(name, mac, f"10.0.0.{20 + index}")
        definitions[name] = scenario.write_domain(
            name, format_interface("ethernet", mac, f"<target dev='tap-{name}' managed='no'/>")
        )
        host.run_virsh("define", definitions[name])
    for attempt in range(1 if arguments.service_down else ATTEMPT_COUNT):
        if arguments.service_down:
            host.kill_service()
        command = ("virsh", "--connect", host.uri, "start", "--paused")
        starts = [host.namespace.start_process("virsh", *command, name) for name in definitions]
        time.sleep(0.2)
        host.run_virsh("attach-device", VM, scenario.write_file(device))
        time.sleep(5 if arguments.service_down else 3)
        if arguments.service_down:
            host.start_service()
        check_condition(all(start.wait(60) == 0 for start in starts), "another domain did not start")
        for name in definitions:
            host.run_virsh("destroy", name)
        scenario.wait_for_port_count(host, 2)
        counts = {name: count_denied_segments(capture) for name, capture in captures.items()}
        print_step(f"hot-plug {attempt + 1}: denied segments {counts}")
        violations += [
            f"hot-plug {attempt + 1}: {count} denied segments reached {name}" for name, count in counts.items() if count
        ]
        host.run_virsh("detach-interface", VM, "ethernet", "--mac", SECOND_MAC)
        becomes_true(lambda: len(host.agent.run_local_command("port", "list")) == 1, 30)
    return violations


run_libvirt_case(check_case, "--service-down")
