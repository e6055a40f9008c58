"""A `port plug` that the agent refuses returns the TAP to its bridge without its settings, so the guest loses its isolation.

Trigger: an isolated TAP, as libvirt's `<port isolated='yes'/>` makes it, is adopted before its VM is placed. The agent refuses that.
With --open-vswitch, the port is `protected` and has the `external_ids` that libvirt and Neutron rely on.
Expected: "A refusal exits with 4, and changes nothing" (docs/hypervisor.md, Ports).
Got: exit code 4. The TAP has left the bridge and joined it again with default settings, and the guest reaches another isolated guest.
--full-disk: the VM is placed, and the agent refuses because it cannot record the port. The TAP returns to the bridge with the
port's filter, which drops every frame of the running guest.
--control: the command is refused by its own checks, for an invalid --mtu.
"""

import sys

from driver.case import IS_CONTROL
from driver.libvirt_bridges import GUEST_IP, GUEST_MAC, run_bridge_case
from testbed.namespaces import check_condition

USES_OPEN_VSWITCH, IS_DISK_FULL = "--open-vswitch" in sys.argv, "--full-disk" in sys.argv


def read_settings(machine):
    if machine.switch:
        return machine.switch.configure(
            "get", "Port", "tap0", "protected", "--", "get", "Interface", "tap0", "external_ids"
        ).split("\n")
    return ["isolated " + machine.namespace.run_command("cat", "/sys/class/net/tap0/brport/isolated").strip()]


def check_case(machine):
    if IS_DISK_FULL:
        machine.cluster.create_vm("web", machine.host, [], GUEST_MAC, [GUEST_IP])
        # Each write to this device fails with ENOSPC.
        for name in ("ports.new", "ports-with-flow-caches.new"):
            (machine.host.data_directory / name).symlink_to("/dev/full")
    else:
        machine.cluster.call_api(
            "PUT", "vms/web", {"tenant": "t", "policies": [], "mac": GUEST_MAC, "addresses": [GUEST_IP]}
        )
        for tap in ("tap0", "peer"):
            if machine.switch:
                identifiers = ["external_ids:iface-status=active", f'external_ids:attached-mac="{GUEST_MAC}"']
                machine.switch.configure(
                    "set", "Port", tap, "protected=true", "--", "set", "Interface", tap, *identifiers
                )
            else:
                machine.namespace.run_command("bridge", "link", "set", "dev", tap, "isolated", "on")
    expected = (read_settings(machine), machine.can_guest_reach_peer())
    check_condition(expected[1] == IS_DISK_FULL, f"the state before the command is {expected}")
    options = ["--adopt-connections", "3h", *(["--mtu", "1"] if IS_CONTROL else [])]
    result = machine.try_port_command("plug", "web", "--tap", "tap0", "--bridge", "br0", *options)
    print(f"exit code {result.returncode}: {result.stderr.strip()}")
    actual = (read_settings(machine), machine.can_guest_reach_peer())
    return (
        result.returncode == 4 and actual != expected,
        f"(settings, guest reaches its peer) were {expected}, and are {actual}",
    )


run_bridge_case(check_case, USES_OPEN_VSWITCH)
