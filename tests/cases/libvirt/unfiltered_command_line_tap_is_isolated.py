#!/usr/bin/env python3
"""The routed TAP of an `unfiltered` domain passes nothing if `<qemu:commandline>` names it.

Trigger: the domain has `-netdev tap` in QEMU's arguments, and is marked `unfiltered`, as the hook's refusal advises. The host has a route
through the TAP, and no address on it.
Expected (docs/libvirt.md, New TAPs): a TAP of a domain that is marked `unfiltered` is exempt from its start.
--control: an `<interface>` names the TAP.
"""

import socket

from check_libvirt import BARE_DOMAIN, BARE_IP, CLIENT_IP, ECHO_PORT, UNFILTERED_XML, format_interface
from driver.libvirt_guests import becomes_true, run_libvirt_case

TAP, MAC = "tap-bare", "52:54:00:00:00:06"
ARGUMENTS = (
    *("-netdev", f"tap,id=nic,ifname={TAP},script=no,downscript=no"),
    *("-device", f"virtio-net-pci,netdev=nic,mac={MAC},addr=0x10"),
)


def check_case(scenario, arguments):
    host = scenario.source
    host.namespace.run_ip(f"tuntap add {TAP} mode tap", f"link set {TAP} up", f"address add {CLIENT_IP}/32 dev lo")
    host.namespace.run_ip(f"route add {BARE_IP} dev {TAP} src {CLIENT_IP}")
    interface = format_interface("ethernet", MAC, f"<target dev='{TAP}' managed='no'/>") if arguments.control else ""
    definition = scenario.write_domain(BARE_DOMAIN, interface, BARE_IP, UNFILTERED_XML).read_text()
    if not arguments.control:
        elements = "".join(f"<arg value='{argument}'/>" for argument in ARGUMENTS)
        command_line = f"<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>{elements}</commandline>"
        definition = definition.replace("</domain>", f"{command_line}</domain>")
    host.run_virsh("create", scenario.write_file(definition))

    def can_connect():
        with host.namespace.create_socket(socket.AF_INET, socket.SOCK_STREAM) as connection:
            connection.settimeout(1)
            return connection.connect_ex((BARE_IP, ECHO_PORT)) == 0

    return [] if becomes_true(can_connect, 40) else ["the unfiltered domain is unreachable after 40 s"]


run_libvirt_case(check_case)
