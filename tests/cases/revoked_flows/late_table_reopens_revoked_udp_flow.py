#!/usr/bin/env python3
"""A guest's reply reopens a revoked UDP flow on a migration's target while the connection table is late.

Trigger: a VM with an ingress rule for UDP port 5000 and a rule that allows all egress is staged on host-1. The link between
the two hosts then drops packets. A remote peer opens a flow on host-0, the cutover returns 200, and the ingress rule is
removed with 200. Only then does the guest send the flow's first packet on host-1.
Expected: host-1 drops the flow in both directions from the acknowledgement on, as it does when it has the table. New flows
from the guest's other ports pass.
Got: the reply creates an egress entry, and host-1 forwards the peer's packets.
--control: the link has no fault. --before-cutover: the rule is removed before the cutover.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import build_rule

VM_PORT, PROBE_COUNT = 5000, 10
OUTBOUND_RULE = {"id": "outbound", "priority": 100, "direction": "egress", "action": "allow"}


def list_violations():
    with Cluster(relay_count=0) as cluster:

        def get_verdict(host, *arguments, vm_port=VM_PORT, **options):
            for _ in range(20):
                if (verdict := cluster.send_probe(host, "vm", vm_port, *arguments, **options)[0]) is not None:
                    return verdict
            raise RuntimeError(f"{host} answered no probe")

        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), OUTBOUND_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(
            get_verdict("host-0") == get_verdict("host-0", EGRESS) == FORWARDED, "host-0 dropped the first exchange"
        )
        calls = [
            ("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch}),
            ("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]}),
        ]
        for call in reversed(calls) if "--before-cutover" in sys.argv else calls:
            cluster.call_api(*call)
        if any(get_verdict("host-1", *direction, vm_port=VM_PORT + 1) != FORWARDED for direction in ([EGRESS], [])):
            return ["host-1 drops a permitted new flow of the guest"]
        require(get_verdict("host-1", remote_port=40002) != FORWARDED, "host-1 admits a new flow without a rule")
        forwarded_count = get_verdict("host-1", EGRESS) == FORWARDED
        forwarded_count += sum(get_verdict("host-1") == FORWARDED for _ in range(PROBE_COUNT))
        message = f"host-1 forwarded {forwarded_count} of {PROBE_COUNT + 1} packets of the revoked flow"
        return [message] if forwarded_count else []


run_case(list_violations)
