"""After a reboot, `port plug` gives a new VM the VLAN and the OVN port of a deleted VM with the same id.

Trigger: a host with Open vSwitch loses power while a VM is plugged with `--vlan 100`. The VM is deleted. Another tenant's VM later
gets the id, and is plugged without `--vlan`. With --iface-id, the first plug had `--iface-id` instead.
Expected (docs/hypervisor.md, Ports): the port has the options of the command. "After a reboot ... repeat `port plug`".
Got: the switch's database outlives the reboot, and `--may-exist add-port` keeps the old record. The new guest's frames reach
VLAN 100, and not the untagged network. With --iface-id, OVN would bind the first tenant's logical port to it.
--control: `port unplug` runs before the second plug.
"""

import ipaddress
import os
import select
import sys
import time
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.environment import get_binary
from testbed.cluster import Cluster, create_rule
from testbed.frames import UDP, build_frame
from testbed.namespaces import open_testbed, wait_until
from testbed.open_vswitch import ROOT, Switch, unpack_packages
from testbed.taps import MAX_FRAME_SIZE, NO_OFFLOADS, open_tap_queue

GUEST_MAC, GUEST_IP, MARKER = "02:00:00:00:00:01", "10.0.0.5", b"datagram of the second tenant"
FIRST_OPTIONS = ("--iface-id", "port-of-first-tenant") if "--iface-id" in sys.argv else ("--vlan", "100")
BOOT_ID_LAUNCHER = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'


def list_receivers(guest_queue, queues_by_name):
    addresses = (int(ipaddress.ip_address(GUEST_IP)), int(ipaddress.ip_address("10.0.0.9")))
    frame, names = build_frame("02:00:00:00:00:09", addresses, (4000, 53), UDP, MARKER), set()
    deadline = time.monotonic() + 2
    while time.monotonic() < deadline:
        os.write(guest_queue, NO_OFFLOADS + frame)
        for name, queue in queues_by_name.items():
            while select.select([queue], [], [], 0.05)[0]:
                names |= {name} if MARKER in os.read(queue, MAX_FRAME_SIZE) else set()
    return sorted(names)


def check_case():
    with open_testbed() as testbed:
        cluster, boot_id_file = Cluster(testbed, Path(get_binary())), testbed.directory / "boot-id"
        boot_id_file.write_text("00000000-0000-4000-8000-000000000001\n")
        host = cluster.add_host("unshare", "--mount", "sh", "-c", BOOT_ID_LAUNCHER, boot_id_file)
        switch = Switch(host.namespace, "ovs")
        switch.configure("add-br", "br0", "--", "set", "Bridge", "br0", "datapath_type=netdev")
        queues = {name: open_tap_queue(host.namespace, name) for name in ("vlan-100", "untagged")}
        for name, setting in (("vlan-100", "tag=100"), ("untagged", "trunks=0")):
            host.namespace.run_ip(f"link set {name} up")
            switch.configure("add-port", "br0", name, setting)

        def run_port_command(*arguments):
            switch.run_command(host.binary, "port", *arguments, "--data-directory", host.data_directory)

        def create_vm(tenant):
            cluster.call_api("PUT", f"policies/{tenant}.web", {"rules": [create_rule("out", "egress", "udp")]})
            spec = {"tenant": tenant, "policies": [f"{tenant}.web"], "mac": GUEST_MAC, "addresses": [GUEST_IP]}
            cluster.call_api("PUT", "vms/web-1", spec)
            cluster.call_api("POST", "vms/web-1/place", {"host": host.id})

        create_vm("first")
        run_port_command("plug", "web-1", "--tap", "tap0", "--bridge", "br0", "--multi-queue", *FIRST_OPTIONS)
        uplink = host.run_local_command("port", "list")[0]["uplink"]

        host.kill_agent()
        switch.process.kill()
        switch.process.wait()
        host.namespace.run_ip("link delete tap0", f"link delete {uplink}")
        boot_id_file.write_text("00000000-0000-4000-8000-000000000002\n")
        cluster.call_api("DELETE", "vms/web-1")
        switch.start_daemon()
        host.start_agent()
        wait_until(lambda: cluster.call_api("GET", f"hosts/{host.id}")["state"] == "live", "the host is live")

        create_vm("second")
        if IS_CONTROL:
            run_port_command("unplug", "web-1")
        run_port_command("plug", "web-1", "--tap", "tap0", "--bridge", "br0", "--multi-queue")
        receivers = list_receivers(open_tap_queue(host.namespace, "tap0"), queues)
        query = ("--bare", "--columns=name", "find", "Interface", "external_ids:iface-id=port-of-first-tenant")
        bound_interface = switch.configure(*query)
        return receivers != ["untagged"] or bool(bound_interface), (
            f"the second tenant's datagrams reach {receivers}; the interface with the first one's iface-id: {bound_interface!r}"
        )


unpack_packages()
# The package has ethtool there.
os.environ["PATH"] += f":{ROOT}/sbin"
run_case(check_case, has_bridge=True)
