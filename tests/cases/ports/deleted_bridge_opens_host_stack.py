#!/usr/bin/env python3
"""While its bridge is deleted, a guest reaches the host's own stack through the uplink's peer.

Trigger: release 0.4 ($EPOCHWALL_0_4_BINARY) has plugged the port, and this release has taken the agent over. The bridge is then deleted,
as by `ifdown br0`. The host has no address on the guest's network.
Expected (docs/hypervisor.md, Filters and Repairs): the port is disconnected from the host's own network stack.
--sysctl: this release plugs the port, and `sysctl --system` later applies `net.ipv4.conf.*.rp_filter = 0`.
--control: this release plugs the port.
"""

import ipaddress
import json
import os
import socket
import sys
import time
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.environment import get_binary
from driver.errors import require
from driver.plugged_guests import count_datagrams
from testbed.cluster import Cluster, create_rule
from testbed.frames import UDP, build_frame
from testbed.namespaces import open_testbed, wait_until
from testbed.taps import NO_OFFLOADS, open_tap_queue

GUEST_MAC, GUEST_IP, HOST_PORT = "02:00:00:00:00:01", "10.0.0.5", 2323
USES_SYSCTL = "--sysctl" in sys.argv


def check_case():
    with open_testbed() as testbed:
        binary, is_upgrade = Path(get_binary()), not IS_CONTROL and not USES_SYSCTL
        cluster = Cluster(testbed, binary)
        cluster.binary = Path(os.environ["EPOCHWALL_0_4_BINARY"]) if is_upgrade else binary
        host = cluster.add_host()
        cluster.binary, namespace = binary, host.namespace
        namespace.run_ip("link add br0 up type bridge mcast_snooping 0")
        # The host ignores what the bridge passes up to it.
        namespace.run_command(
            "sh", "-ec", "tc qdisc add dev br0 clsact; tc filter add dev br0 ingress bpf da bytecode '1,6 0 0 2'"
        )
        cluster.create_vm("web", host, [create_rule("out", "egress", "udp")], GUEST_MAC, [GUEST_IP])
        queue = open_tap_queue(namespace, "tap0")
        peer = host.run_local_command("port", "plug", "web", "--tap", "tap0", "--bridge", "br0")["uplink"].replace(
            "ewu", "ewb"
        )
        if is_upgrade:
            process_id, host.binary = host.run_local_command("local", "status")["process_id"], binary
            namespace.start_process("successor", binary, *host.agent_command[1:], "--take-over")
            wait_until(
                lambda: f"{process_id}," not in host.try_local_command("local", "status").stdout,
                "the takeover has ended",
            )
            time.sleep(2)
            require(host.run_local_command("local", "status")["process_id"] != process_id, "the takeover has failed")
            require(not host.run_local_command("port", "list")[0]["disconnections"], "the port has a fault")
        if USES_SYSCTL:
            (path := testbed.directory / "host.conf").write_text("net.ipv4.conf.*.rp_filter = 0\n")
            namespace.run_command("sysctl", "-q", f"-p{path}")
        mac = json.loads(namespace.run_command("ip", "-json", "link", "show", peer))[0]["address"]
        addresses = tuple(int(ipaddress.ip_address(address)) for address in (GUEST_IP, host.address))
        frame = build_frame(mac, addresses, (4000, HOST_PORT), UDP, b"data")
        frame = frame[:6] + bytes.fromhex(GUEST_MAC.replace(":", "")) + frame[12:]
        with namespace.create_socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
            receiver.bind((host.address, HOST_PORT))
            receiver.settimeout(1)

            def count_delivered_datagrams():
                for _ in range(10):
                    os.write(queue, NO_OFFLOADS + frame)
                return count_datagrams(receiver)

            require(count_delivered_datagrams() == 0, "the guest reaches the host before the trigger")
            namespace.run_ip("link delete br0")
            time.sleep(3)
            count = count_delivered_datagrams()
        state = cluster.call_api("GET", "vms/web/ports")["nics"][0]["state"]
        return [f"{count} of 10 datagrams reached {host.address} in the state {state}"] if count else []


run_case(check_case, has_bridge=True)
