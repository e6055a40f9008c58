#!/usr/bin/env python3
"""A guest's reply reopens a revoked UDP flow whose rule came and went while the migration's target was stopped.

Trigger: host-1 is staged and then stopped, and the link between the hosts fails. An ingress rule is added, a peer opens a flow on
host-0, and the rule is removed with 200. host-1 starts, the VM is cut over, and the guest sends on the flow.
Expected (Connections): host-1 drops the packet, and forwards a query from an ephemeral port.
Got: host-1 has never had the rule, so the reply creates an egress entry.
--control: host-1 keeps running. --attach: a policy is attached and detached instead. --ephemeral-port: the rule has port 51820.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT, QUERY_PORT = 51820 if "--ephemeral-port" in sys.argv else 5000, 40000


def check_case():
    with Cluster(relay_count=0) as cluster:

        def send_reply(vm_port):
            return cluster.send_probe("host-1", "vm", vm_port, EGRESS)[0] == FORWARDED

        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        rule = build_rule("service", VM_PORT)
        path, grant, revocation = "/v1/policies/acme.vm", {"add": [rule]}, {"remove": ["service"]}
        if "--attach" in sys.argv:
            cluster.call_api("PUT", "/v1/policies/acme.service", {"rules": [rule]})
            path, grant, revocation = "/v1/vms/vm", {"policies": ["acme.vm", "acme.service"]}, {"policies": ["acme.vm"]}
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        cluster.call_api("PATCH", path, grant)
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", VM_PORT), 10) is not None, "no flow opened")
        cluster.call_api("PATCH", path, revocation)
        if not IS_CONTROL:
            cluster.start_nodes("host-1")
        cluster.send_request("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        require(wait_until(lambda: send_reply(QUERY_PORT), 20) is not None, "no query was forwarded")
        is_reopened = send_reply(VM_PORT)
        return is_reopened, f"host-1 {'forwards' if is_reopened else 'drops'} the revoked flow"


run_case(check_case)
