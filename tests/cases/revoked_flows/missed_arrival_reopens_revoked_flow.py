#!/usr/bin/env python3
"""A revoked UDP flow stays revoked on a host that has missed both the VM's arrival and its next staging.

Trigger: the source of a staged VM stops, which makes the target's copy final, and so does the target. The source returns, and a peer opens a flow.
The migration is cut over, the next one is staged (--abort: and aborted), the flow's rule is removed with 200, and the target returns.
Expected: the flow is dropped in both directions. --control: the next migration is not staged.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, UDP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

SERVICE_PORT = 5000


def wait_for_gate(host):
    is_open = lambda: send_packet(host, "vm", INGRESS, UDP, 1, 1, timeout=0.2) == "no_matching_rule"
    require(wait_until(is_open, 30) is not None, f"the gate of {host} did not open")


def find_violation():
    with Cluster(relay_count=2, host_count=3, witness_count=3, has_runtime_directories=True) as cluster:

        def get_migration():
            return cluster.call_api("GET", "/v1/vms/vm")["current_migration"]

        def commit_step(path, body):
            """The stopped host cannot confirm the step."""
            status, reply = cluster.send_request("POST", f"/v1/vms/vm/migration{path}?timeout_ms=2000", body)
            require(status in (200, 504), f"migration{path} returned {status}: {reply}")

        cluster.create_vm("vm", "host-0", [build_rule("service", SERVICE_PORT), EGRESS_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        for host in ("host-0", "host-1"):
            cluster.stop_nodes(host, signal_number=signal.SIGTERM)
        cluster.start_nodes("host-0")
        wait_for_gate("host-0")
        require(send_packet("host-0", "vm", INGRESS, UDP, SERVICE_PORT, 9) == "forwarded", "no flow opened")
        commit_step("/cutover", {"epoch": epoch})
        if not IS_CONTROL:
            commit_step("", {"target": "host-2"})
            require(get_migration()["target"] == "host-2", "the next migration is not staged")
        if "--abort" in sys.argv and not IS_CONTROL:
            commit_step("/abort", {"epoch": get_migration()["epoch"]})
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        cluster.start_nodes("host-1")
        wait_for_gate("host-1")
        verdicts = [send_packet("host-1", "vm", direction, UDP, SERVICE_PORT, 9) for direction in (EGRESS, INGRESS)]
        return [f"the revoked flow got {verdicts}"] if "forwarded" in verdicts else []


run_case(find_violation)
