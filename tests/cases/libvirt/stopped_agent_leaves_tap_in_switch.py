#!/usr/bin/env python3
"""While the agent is down, a restart of libvirtd gives an adopted guest on Open vSwitch an unfiltered network.

Trigger: a domain on the user-space datapath is adopted. The agent is stopped, and libvirtd restarts. The libvirt service keeps running.
Expected (docs/libvirt.md, Set up a host): the service takes the TAP off Open vSwitch. Nothing passes without a lease (docs/hypervisor.md, Ports).
--control: libvirtd is not restarted.
"""

import signal
import socket
import time

from check_libvirt import CLIENT_IP, format_interface
from driver.libvirt_guests import GUEST_MAC, VM, run_libvirt_case
from testbed.namespaces import check_condition
from testbed.open_vswitch import Switch

HOOK_PATH, TAP, DENIED_PORT, SPOOFED_IP = "/etc/libvirt/hooks/qemu.d/epochwall", "tap-web-1", 2323, "10.0.0.99"
INTERFACE_ID = "09b11c53-8b5c-4eeb-8f00-d84eaa0aaa4f"
# The user-space datapath completes no checksum.
OPEN_VSWITCH_XML = f"""<virtualport type='openvswitch'><parameters interfaceid='{INTERFACE_ID}'/></virtualport>
    <driver><host csum='off' gso='off' tso4='off' tso6='off' ecn='off' ufo='off'/></driver>"""


def replace_bridge_by_switch(scenario, host):
    switch = Switch(host.namespace, f"{host.id}-ovs")
    host.namespace.run_ip("link delete br0")
    switch.configure("add-br", "br0", "--", "set", "Bridge", "br0", "datapath_type=netdev")
    switch.configure("add-port", "br0", "br0-nic")
    scenario.client.run_command("ethtool", "--offload", "br0", "tx", "off")
    return switch.launcher


def capture_denied_sources(scenario):
    """The guest sends SYNs that no rule allows, from its own and from a foreign address. Returns the sources that arrive."""
    with scenario.client.create_socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) as capture:
        capture.settimeout(0.2)
        sources, deadline = set(), time.monotonic() + 4
        while time.monotonic() < deadline:
            try:
                packet, (source, _) = capture.recvfrom(2048)
            except TimeoutError:
                continue
            if int.from_bytes(packet[22:24]) == DENIED_PORT:
                sources.add(source)
        return sorted(sources)


def start_denied_senders(scenario):
    client_mac = scenario.client.run_command("cat", "/sys/class/net/br0/address").strip()
    scenario.run_in_guest(f"""arp -s {CLIENT_IP} {client_mac}; arp -i eth0 -s 10.0.0.2 {client_mac}
        ip address add {SPOOFED_IP}/32 dev eth0; ip route add 10.0.0.2 dev eth0 src {SPOOFED_IP}
        for peer in {CLIENT_IP} 10.0.0.2; do
            (while true; do nc -w 1 $peer {DENIED_PORT}; sleep 0.2; done) </dev/null >/dev/null 2>&1 &
        done""")
    scenario.client.run_ip("address add 10.0.0.2/24 dev br0")


def check_case(scenario, arguments):
    host = scenario.source
    launcher = replace_bridge_by_switch(scenario, host)
    # The domain was started before Epochwall was installed.
    host.run_command("mv", HOOK_PATH, "/run/hook")
    scenario.restart_libvirt(host, *launcher)
    content = f"<source bridge='br0'/><target dev='{TAP}'/>"
    content += OPEN_VSWITCH_XML
    scenario.boot_guest(format_interface("bridge", GUEST_MAC, content))
    scenario.create_vm()
    options = ["--tap", TAP, "--bridge", "br0", "--adopt-connections", "3h"]
    options += ["--iface-id", INTERFACE_ID]
    host.run_command(*launcher, "epochwall", "port", "plug", VM, *options)
    check_condition(scenario.is_guest_reachable(), "the adopted guest is unreachable")
    start_denied_senders(scenario)
    check_condition(not capture_denied_sources(scenario), "denied frames pass before the trigger")

    host.run_command("mv", "/run/hook", HOOK_PATH)
    host.agent.kill_agent(signal.SIGTERM)
    if not arguments.control:
        scenario.restart_libvirt(host, *launcher)
    scenario.run_client("vm", "unplace", VM)
    time.sleep(10)
    sources = capture_denied_sources(scenario)
    return [f"10 s after `vm unplace`, SYNs to a denied port arrive from {sources}"] if sources else []


run_libvirt_case(check_case, needs_open_vswitch=True)
