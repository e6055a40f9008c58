"""Denied frames that enter a TAP before the hook plugs it stay in its queue, and the guest receives them.

Trigger: an `ethernet` interface whose `<script>` adds the TAP to the bridge, as /etc/qemu-ifup does. libvirt runs that script before
the hook `start`, which takes the TAP off the bridge. The guest is live-migrated while a client sends to a denied port.
Expected: "The hook plugs each port before QEMU starts" (docs/libvirt.md), and no denied frame reaches the guest, or the start
is refused, as it is for the type `bridge`.
Got: the migration succeeds, and the guest on the target receives the denied datagrams that the bridge has flooded to the TAP.
--control: the script does nothing.
"""

import ipaddress
import socket

from check_libvirt import CLIENT_IP, DENIED_PORT, format_interface
from driver.libvirt_guests import GUEST_IP, GUEST_MAC, VM, print_step, run_libvirt_case
from testbed.frames import UDP, build_frame
from testbed.traffic import RepeatingTask

SCRIPT_PATH = "/etc/qemu-ifup"


def check_case(scenario, arguments):
    command = "true" if arguments.control else 'ip link set "$1" up master br0'
    for host in scenario.hosts:
        host.run_command("sh", "-ec", f"printf '#!/bin/sh\\n%s\\n' '{command}' >{SCRIPT_PATH}; chmod +x {SCRIPT_PATH}")
    scenario.create_vm()
    interface = format_interface("ethernet", GUEST_MAC, f"<script path='{SCRIPT_PATH}'/>")
    scenario.source.run_virsh("define", scenario.write_domain(VM, interface))
    if (result := scenario.source.try_virsh("start", VM)).returncode != 0:
        return False, f"the start was refused: {result.stderr}"
    scenario.wait_for_guest(GUEST_IP)
    # A bridge floods a broadcast to every member.
    addresses = (int(ipaddress.ip_address(CLIENT_IP)), int(ipaddress.ip_address(GUEST_IP)))
    frame = build_frame("ff:ff:ff:ff:ff:ff", addresses, (4000, DENIED_PORT), UDP)
    sender = scenario.client.create_socket(socket.AF_PACKET, socket.SOCK_RAW)
    RepeatingTask(lambda: sender.sendto(frame, ("br0", 0)), 0.002, scenario.testbed.cleanup)
    for index in range(3):
        scenario.migrate_as_documented()
        scenario.wait_for_decision()
        count = scenario.count_received_probes()
        print_step(f"migration {index + 1}: the guest has received {count} denied datagrams")
    return count > 0, f"the guest has received {count} datagrams to the denied port {DENIED_PORT}"


run_libvirt_case(check_case)
