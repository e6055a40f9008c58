#!/usr/bin/env python3
"""A guest's reply reopens a revoked UDP flow whose rule came and went while the migration's target was stopped.

Trigger: host-1 is staged and then stopped, and the link between the hosts fails. An ingress rule is added, a peer opens a flow on
host-0, and the rule is removed with 200. host-1 starts, the VM is cut over, and the guest sends on the flow.
Expected (B10): host-1 drops the packet.
Got: host-1 has never had the rule, so the reply creates an egress entry.
--control: host-1 keeps running.
"""

import signal

from fault_driver import EGRESS, FORWARDED, Cluster, build_rule, wait_until
from known_driver import IS_CONTROL, require, run_check
from packet_driver import EGRESS_RULE

VM_PORT = 5000


def list_violations():
    with Cluster(relay_count=0) as cluster:

        def send_reply(vm_port):
            return cluster.send_probe("host-1", "vm", vm_port, EGRESS)[0] == FORWARDED

        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("service", VM_PORT)]})
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", VM_PORT), 10) is not None, "no flow opened")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        if not IS_CONTROL:
            cluster.start_nodes("host-1")
        cluster.send_request("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        require(wait_until(lambda: send_reply(VM_PORT + 1), 20) is not None, "the gate did not open")
        return ["host-1 forwards the revoked flow"] if send_reply(VM_PORT) else []


run_check(list_violations)
