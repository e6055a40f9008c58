#!/usr/bin/env python3
"""After one TCP grant that a restarting target has missed, a late table drops NTP, GRE and inbound UDP of an ordinary VM.

Trigger: a VM admits UDP to port 53 and may send anywhere, except UDP from port 53. A TCP `allow` rule is added while the staged
target's agent restarts. The source's agent then crashes, and the migration is cut over.
Expected (P6; the README lists such drops only for a VM that admits UDP on all ports): every permitted new flow is forwarded.
Got: `connection_revoked` for outbound NTP, outbound GRE and an inbound query from port 20000.
--control: the edit precedes the restart. --wait: the probes are sent 190 s after the cutover.
"""

import signal
import socket
import sys
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS
from driver.probes import VERDICT_NAMES, build_probe
from driver.rules import build_rule
from driver.waiting import wait_until

UDP, GRE, PROTOCOL_OFFSET = 17, 47, -19


def send_packet(direction, protocol, vm_port, remote_port):
    probe = bytearray(build_probe(1, "vm", direction, vm_port, remote_port))
    probe[PROTOCOL_OFFSET] = protocol
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(5)
        probe_socket.sendto(probe, (get_address("host-1"), CLIENT_PORT))
        return VERDICT_NAMES[probe_socket.recv(64)[8]]


def check_case():
    with Cluster(relay_count=0) as cluster:
        egress_rule = {"id": "out", "priority": 10, "direction": "egress", "action": "allow"}
        deny_rule = {
            **egress_rule,
            "id": "no-53",
            "priority": 1,
            "action": "deny",
            "protocol": "udp",
            "source_ports": "53",
        }
        cluster.create_vm("vm", "host-0", [build_rule("dns", 53), egress_rule, deny_rule])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        patch = {"add": [{**build_rule("ssh", 22), "protocol": "tcp"}]}
        if IS_CONTROL:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", patch)
        cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", patch)
        cluster.start_nodes("host-1")
        cluster.wait_until_ready(timeout=40)
        cluster.stop_nodes("host-0")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        delay = wait_until(lambda: send_packet(EGRESS, UDP, 40000, 53) == "forwarded", 20)
        require(delay is not None, "the gate did not open")
        time.sleep(190 if "--wait" in sys.argv else 0)
        verdicts = {
            "outbound NTP": send_packet(EGRESS, UDP, 123, 123),
            "outbound GRE": send_packet(EGRESS, GRE, 0, 0x0800),
            "inbound DNS": send_packet(INGRESS, UDP, 53, 20000),
        }
        return set(verdicts.values()) != {"forwarded"}, f"the verdicts are {verdicts}"


run_case(check_case)
