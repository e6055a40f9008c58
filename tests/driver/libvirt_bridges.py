"""One host whose TAPs have this script as their guest, on a Linux bridge or on Open vSwitch's user-space datapath."""

import ipaddress
import os
import select
import time
from pathlib import Path

from driver.case import run_case
from driver.environment import get_binary
from testbed.cluster import Cluster
from testbed.frames import UDP, build_frame
from testbed.namespaces import open_testbed
from testbed.open_vswitch import ROOT as SWITCH_ROOT
from testbed.open_vswitch import Switch, unpack_packages
from testbed.taps import MAX_FRAME_SIZE, NO_OFFLOADS, open_tap_queue

GUEST_MAC, GUEST_IP, PEER_IP, MARKER = "02:00:00:00:00:01", "10.0.0.5", "10.0.0.9", b"datagram of the guest"


class BridgedHost:
    def __init__(self, testbed, uses_open_vswitch):
        self.cluster = Cluster(testbed, Path(get_binary()))
        self.host = self.cluster.add_host()
        self.namespace, self.queues = self.host.namespace, {}
        self.switch = Switch(self.namespace, "ovs") if uses_open_vswitch else None
        if self.switch:
            self.switch.configure("add-br", "br0", "--", "set", "Bridge", "br0", "datapath_type=netdev")
        else:
            self.namespace.run_ip("link add br0 up type bridge mcast_snooping 0")
        for tap in ("tap0", "peer"):
            self.queues[tap] = open_tap_queue(self.namespace, tap)
            self.namespace.run_ip(f"link set {tap} up" + ("" if self.switch else " master br0"))
            if self.switch:
                self.switch.configure("add-port", "br0", tap)

    def try_port_command(self, *arguments):
        launcher = self.switch.launcher if self.switch else ()
        command = [*launcher, self.host.binary, "port", *arguments, "--data-directory", self.host.data_directory]
        return self.namespace.try_command(*command)

    def can_guest_reach_peer(self):
        """The guest on tap0 sends UDP datagrams for 3 s."""
        addresses = (int(ipaddress.ip_address(GUEST_IP)), int(ipaddress.ip_address(PEER_IP)))
        frame, peer = build_frame("02:00:00:00:00:09", addresses, (4000, 23), UDP, MARKER), self.queues["peer"]
        while select.select([peer], [], [], 0.2)[0]:
            os.read(peer, MAX_FRAME_SIZE)
        deadline = time.monotonic() + 3
        while time.monotonic() < deadline:
            os.write(self.queues["tap0"], NO_OFFLOADS + frame)
            while select.select([peer], [], [], 0.1)[0]:
                if MARKER in os.read(peer, MAX_FRAME_SIZE):
                    return True
        return False


def run_bridge_case(check, uses_open_vswitch):
    if uses_open_vswitch:
        unpack_packages()
        # The package has ethtool there.
        os.environ["PATH"] += f":{SWITCH_ROOT}/sbin"

    def check_on_testbed():
        with open_testbed() as testbed:
            return check(BridgedHost(testbed, uses_open_vswitch))

    run_case(check_on_testbed, has_bridge=True)
