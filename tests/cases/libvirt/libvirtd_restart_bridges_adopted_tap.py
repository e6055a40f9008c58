"""A restart of libvirtd puts an adopted TAP back on its bridge, and nothing takes it off again.

Trigger: a running domain with `<interface type='bridge'>` is adopted as in docs/adoption.md. libvirtd is then restarted, as the
host's set-up in docs/libvirt.md and each upgrade of libvirt require. libvirt attaches the TAP to its bridge again.
Expected: only the agent passes the guest's frames (docs/hypervisor.md, Ports), and "a restarted agent attaches its ports again".
Got, with a Linux bridge: the next start of the agent refuses the port ("belongs to br0") forever, and the guest has no traffic.
Got, with --open-vswitch (user-space datapath): the switch reads the TAP directly. Denied and spoofed frames of the guest reach the
network, also after `vm unplace`. `vm ports` shows `open`.
--control: libvirtd is not restarted after the adoption.
"""

import socket
import time

from check_libvirt import CLIENT_IP, format_interface
from driver.libvirt_guests import GUEST_IP, GUEST_MAC, VM, print_step, run_libvirt_case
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
    host, violations = scenario.source, []
    launcher = replace_bridge_by_switch(scenario, host) if arguments.open_vswitch else ()
    # The domain was started before Epochwall was installed.
    host.run_command("mv", HOOK_PATH, "/run/hook")
    scenario.restart_libvirt(host, *launcher)
    content = f"<source bridge='br0'/><target dev='{TAP}'/>"
    content += OPEN_VSWITCH_XML if arguments.open_vswitch else ""
    scenario.boot_guest(format_interface("bridge", GUEST_MAC, content))
    scenario.create_vm()
    options = ["--tap", TAP, "--bridge", "br0", "--adopt-connections", "3h"]
    options += ["--iface-id", INTERFACE_ID] if arguments.open_vswitch else []
    host.run_command(*launcher, "epochwall", "port", "plug", VM, *options)
    check_condition(scenario.is_guest_reachable(), "the adopted guest is unreachable")
    start_denied_senders(scenario)
    check_condition(not capture_denied_sources(scenario), "denied frames pass before the trigger")

    host.run_command("mv", "/run/hook", HOOK_PATH)
    if not arguments.control:
        scenario.restart_libvirt(host, *launcher)
    # A repair may take some time.
    time.sleep(6)
    print_step(host.namespace.run_command("ip", "-oneline", "link", "show", "dev", TAP).strip())
    print_step(f"vm ports: {''.join(scenario.run_client('vm', 'ports', VM).split())}")
    if sources := capture_denied_sources(scenario):
        violations.append(
            f"SYNs to the denied port {DENIED_PORT} reached the client from {sources}; the VM has {GUEST_IP}"
        )
    if not (is_reachable := scenario.is_guest_reachable()):
        violations.append("the guest gets no permitted traffic")
    scenario.restart_agent(host)
    if is_reachable and not scenario.is_guest_reachable(timeout_s=30):
        faults = [port["disconnections"] for port in host.agent.run_local_command("port", "list")]
        violations.append(f"the guest has no traffic 30 s after a restart of the agent: {faults}")
    scenario.run_client("vm", "unplace", VM)
    if sources := capture_denied_sources(scenario):
        violations.append(f"after `vm unplace`, SYNs still reached the client from {sources}")
    return violations


run_libvirt_case(check_case, "--open-vswitch", needs_open_vswitch=True)
