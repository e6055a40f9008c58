#!/usr/bin/env python3
"""libvirt's hook starts a domain whose NIC is defined in `<qemu:commandline>`, and nothing filters that NIC.

Trigger: the domain of a placed VM has `-netdev user,hostfwd=...` and its device as QEMU arguments. That is the usual way to forward a
host's port to a guest, for which libvirt has no element with this back end. The domain has no `<unfiltered>` metadata.
Expected (docs/libvirt.md, Start a guest): every interface has the type `ethernet` and gets a port before QEMU starts, or the start fails.
Got: the domain starts, and a client opens a connection to a port of the guest that no rule allows.
--control: the NIC is an `<interface type='user'>`, which the hook refuses.
"""

import socket
from pathlib import Path

from check_libvirt import ECHO_PORT, GUEST_IP, GUEST_MAC, INTERFACE_XML, NETWORKS, VM, Scenario, format_interface
from driver.case import IS_CONTROL, run_case
from driver.environment import get_binary
from driver.errors import require
from driver.namespaces import is_isolated
from driver.waiting import poll_condition
from testbed.cluster import Cluster, create_rule
from testbed.guest_image import build_guest_image
from testbed.libvirt import install_libvirt
from testbed.namespaces import open_testbed

HOST_IP, FORWARDED_PORT, ALLOWED_PORT = "10.1.0.200", 2222, 8
SECOND_MAC, SECOND_IP, CLIENT_IP = NETWORKS["br1"]
MODULE_DIRECTORY = "/usr/lib/x86_64-linux-gnu/qemu"
QEMU_ARGUMENTS = [
    "-netdev",
    f"user,id=extra,net=10.1.0.0/24,host={CLIENT_IP},hostfwd=tcp:{HOST_IP}:{FORWARDED_PORT}-{SECOND_IP}:{ECHO_PORT}",
    "-device",
    f"virtio-net-pci,netdev=extra,mac={SECOND_MAC},addr=0x10",
]


def is_echoed(scenario, address, port):
    with scenario.client.create_socket(socket.AF_INET, socket.SOCK_STREAM) as connection:
        connection.settimeout(2)
        try:
            connection.connect((address, port))
            connection.sendall(b"data")
            return connection.recv(4) == b"data"
        except OSError:
            return False


def check_case():
    with open_testbed() as testbed:
        scenario = Scenario(testbed, Cluster(testbed, Path(get_binary())), image)
        cluster, host = scenario.cluster, scenario.source
        host.namespace.run_ip(f"address add {HOST_IP}/24 dev br1")
        # The image's QEMU aborts on the modules of another installed release. The host has a private mount namespace.
        host.run_command("sh", "-c", f"[ ! -d {MODULE_DIRECTORY} ] || mount -t tmpfs none {MODULE_DIRECTORY}")
        rule = create_rule("service", "ingress", "tcp", destination_ports=str(ALLOWED_PORT))
        cluster.call_api("PUT", "policies/service", {"rules": [rule]})
        specification = {"tenant": "acme", "policies": ["service"], "mac": GUEST_MAC, "addresses": [GUEST_IP]}
        cluster.call_api("PUT", f"vms/{VM}", specification)
        cluster.call_api("POST", f"vms/{VM}/place", {"host": host.id})
        interfaces = INTERFACE_XML + format_interface("user", SECOND_MAC) * IS_CONTROL
        definition = scenario.write_domain(VM, interfaces).read_text()
        if not IS_CONTROL:
            arguments = "".join(f"<qemu:arg value='{argument}'/>" for argument in QEMU_ARGUMENTS)
            definition = definition.replace(
                "<domain ", "<domain xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0' "
            )
            definition = definition.replace("</domain>", f"<qemu:commandline>{arguments}</qemu:commandline></domain>")
        host.run_virsh("define", scenario.write_file(definition))
        result = host.try_virsh("start", VM)
        if result.returncode != 0:
            require("Hook script" in result.stderr, f"the start has failed outside the hook: {result.stderr}")
            return False, "the hook has refused the domain"
        scenario.wait_for_guest(GUEST_IP)
        require(not is_echoed(scenario, GUEST_IP, ECHO_PORT), f"port {ECHO_PORT} is open on the plugged NIC")
        is_open = poll_condition(lambda: is_echoed(scenario, HOST_IP, FORWARDED_PORT), 10)
        return is_open, f"the domain runs, and its denied port {ECHO_PORT} is {'open' if is_open else 'closed'}"


# Downloads are impossible in the namespaces.
if not is_isolated():
    install_libvirt()
image = build_guest_image()
run_case(check_case, has_bridge=True)
