#!/usr/bin/env python3
"""After one TCP grant that a restarting target has missed, a late table drops NTP, GRE and inbound UDP of an ordinary VM.

Trigger: a VM admits UDP to port 53 and may send anywhere, except UDP from port 53. A TCP `allow` rule is added while the staged
target's agent restarts. The source's agent then crashes, and the migration is cut over.
Expected (B7; the README lists such drops only for a VM that admits UDP on all ports): every permitted new flow is forwarded.
Got: `connection_revoked` for outbound NTP, outbound GRE and an inbound query from port 20000.
--control: the edit precedes the restart. --wait: the probes are sent 190 s after the cutover.
"""

import signal
import socket
import sys
import time

from fault_driver import CLIENT_PORT, EGRESS, INGRESS, Cluster, build_probe, build_rule, get_address, wait_until
from known_driver import require
from packet_driver import VERDICT_NAMES
from store_driver import run_case

UDP, GRE, PROTOCOL_OFFSET = 17, 47, -19


def send_packet(direction, protocol, vm_port, remote_port):
    probe = bytearray(build_probe(1, "vm", direction, vm_port, remote_port))
    probe[PROTOCOL_OFFSET] = protocol
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
        probe_socket.settimeout(5)
        probe_socket.sendto(probe, (get_address("host-1"), CLIENT_PORT))
        return VERDICT_NAMES[probe_socket.recv(64)[8]]


def check_case(is_control):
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
        if is_control:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", patch)
        cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        if not is_control:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", patch)
        cluster.start_nodes("host-1")
        cluster.wait_until_ready()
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
