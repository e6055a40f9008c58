#!/usr/bin/env python3
"""Connections and revocations follow a VM between agents of release 0.3 and of this one.

Trigger: host-0 runs the build of release 0.3 that scripts/check_rolling_upgrade.py leaves. The VM migrates to host-1 and back, and host-0
is then upgraded by a reload (--stop: by a stop, --crash: after a crash). It opens TCP and UDP flows before each step.
Expected: every permitted reply passes, a revoked flow stays revoked, and a new flow on its port passes. --control: host-0 runs this release.
"""

import signal
import sys

from driver.case import run_case
from driver.cluster import Cluster
from driver.environment import REPOSITORY
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, TCP, UDP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

RELEASED_BINARY = REPOSITORY / "target/release-17fa28e8/epochwall"
SYN, SERVICE_PORT = 2, 5000


class MixedCluster(Cluster):
    is_upgraded = "--control" in sys.argv

    def build_command(self, node):
        binary, *arguments = super().build_command(node)
        return [str(RELEASED_BINARY) if node == "host-0" and not self.is_upgraded else binary, *arguments]


def open_flows(host, port):
    handshake = [(EGRESS, SYN, (0, 0)), (INGRESS, SYN | ACK, (0, 1)), (EGRESS, ACK, (1, 1))]
    verdicts = [
        send_packet(host, "vm", direction, TCP, port, 443, flags, numbers) for direction, flags, numbers in handshake
    ]
    verdicts.append(send_packet(host, "vm", EGRESS, UDP, port, 53))
    require(set(verdicts) == {"forwarded"}, f"the new flows on {host} got {verdicts}")


def migrate_vm(cluster, target):
    epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": target})["epoch"]
    cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})


def upgrade_agent(cluster, host):
    cluster.is_upgraded, predecessor = True, cluster.processes[host]
    if "--stop" in sys.argv or "--crash" in sys.argv:
        cluster.stop_nodes(host, signal_number=signal.SIGTERM if "--stop" in sys.argv else signal.SIGKILL)
    cluster.start_nodes(host, flags=["--take-over"])
    require(wait_until(lambda: predecessor.poll() is not None, 20) is not None, "the takeover did not complete")
    is_open = lambda: send_packet(host, "vm", INGRESS, UDP, 1, 1, timeout=0.2) == "no_matching_rule"
    require(wait_until(is_open, 20) is not None, "the gate did not open")


def find_violation():
    with MixedCluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("service", SERVICE_PORT), EGRESS_RULE])
        require(send_packet("host-0", "vm", INGRESS, UDP, SERVICE_PORT, 9) == "forwarded", "no flow opened")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        host, ports = "host-0", []
        for step, next_host in [(migrate_vm, "host-1"), (migrate_vm, "host-0"), (upgrade_agent, "host-0")]:
            ports.append(40000 + len(ports))
            open_flows(host, ports[-1])
            step(cluster, host := next_host)
            flows = [
                (protocol, port, remote_port) for port in ports for protocol, remote_port in [(TCP, 443), (UDP, 53)]
            ]
            verdicts = {send_packet(host, "vm", INGRESS, *flow) for flow in flows}
            verdicts.add(send_packet(host, "vm", EGRESS, UDP, SERVICE_PORT, ports[-1]))
            revoked_verdict = send_packet(host, "vm", EGRESS, UDP, SERVICE_PORT, 9)
            if (verdicts, revoked_verdict) != ({"forwarded"}, "connection_revoked"):
                return [
                    f"after step {len(ports)}, permitted flows got {verdicts}, and the revoked one {revoked_verdict}"
                ]
        return []


run_case(find_violation)
