#!/usr/bin/env python3
"""The first start under the hook of a domain that was adopted on Open vSwitch fails.

Trigger: a running domain is adopted as in docs/adoption.md. libvirt gives each member of Open vSwitch an iface-id, so `port plug` needs
`--iface-id`. The domain is shut down, gets the interface of docs/libvirt.md with the same TAP name, and is started. The host has no OVN.
Expected (docs/libvirt.md, Set up a host): a domain that is already running is followed from its next start.
--control: `port unplug` precedes the start.
"""

from check_libvirt import INTERFACE_XML, format_interface
from driver.libvirt_guests import GUEST_MAC, VM, print_step, run_libvirt_case
from testbed.namespaces import check_condition
from testbed.open_vswitch import Switch

HOOK_PATH, TAP = "/etc/libvirt/hooks/qemu.d/epochwall", "tap-web-1"
INTERFACE_ID = "09b11c53-8b5c-4eeb-8f00-d84eaa0aaa4f"
# The user-space datapath completes no checksum.
OPEN_VSWITCH_XML = f"""<virtualport type='openvswitch'><parameters interfaceid='{INTERFACE_ID}'/></virtualport>
    <driver><host csum='off' gso='off' tso4='off' tso6='off' ecn='off' ufo='off'/></driver>"""


def check_case(scenario, arguments):
    host = scenario.source
    switch = Switch(host.namespace, f"{host.id}-ovs")
    host.namespace.run_ip("link delete br0")
    switch.configure("add-br", "br0", "--", "set", "Bridge", "br0", "datapath_type=netdev")
    switch.configure("add-port", "br0", "br0-nic")
    scenario.client.run_command("ethtool", "--offload", "br0", "tx", "off")
    # libvirt does not pass OVS_RUNDIR to a hook.
    host.run_command(*switch.launcher, "sh", "-ec", 'ln -s "$OVS_RUNDIR" /run/openvswitch')
    host.run_command("mv", HOOK_PATH, "/run/hook")
    scenario.restart_libvirt(host, *switch.launcher)
    scenario.boot_guest(
        format_interface("bridge", GUEST_MAC, f"<source bridge='br0'/><target dev='{TAP}'/>{OPEN_VSWITCH_XML}")
    )
    scenario.create_vm()
    options = ("--tap", TAP, "--bridge", "br0", "--adopt-connections", "3h", "--iface-id", INTERFACE_ID)
    host.run_command(*switch.launcher, "epochwall", "port", "plug", VM, *options)
    check_condition(scenario.is_guest_reachable(), "the adopted guest is unreachable")
    host.run_virsh("destroy", VM)
    host.run_virsh("undefine", VM)
    host.run_command("mv", "/run/hook", HOOK_PATH)
    scenario.restart_libvirt(host, *switch.launcher)
    if arguments.control:
        host.run_command(*switch.launcher, "epochwall", "port", "unplug", VM)
    host.run_virsh("define", scenario.write_domain(VM, INTERFACE_XML))
    if (result := host.try_virsh("start", VM)).returncode != 0:
        print_step(f"a second start exits with {host.try_virsh('start', VM).returncode}")
        return [f"the start fails: {' '.join(result.stderr.split())[-350:]}"]
    return [] if scenario.is_guest_reachable(timeout_s=60) else ["the guest is unreachable"]


run_libvirt_case(check_case, needs_open_vswitch=True)
