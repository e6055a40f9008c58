#!/usr/bin/env python3
"""A late table's saved version lacks a policy that is far below the limits, so a revoked UDP flow reopens after a reload.

Trigger: the VM's policy once had 1,032 rules, and edits have shrunk it to 1,002. Then as `restart_reopens_revoked_udp_flow
--take-over`.
Expected (Connections): host-1 drops the guest's reply.
Got: the reply creates an egress entry.
--average: the policy has always had 800 rules, a typical size, each with an id of 17 characters and a description of 16.
--control: the policy never had over 1,024 rules, or with --average it has 400.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000
# No rule has allowed any port of its block of 2,048.
UNRELATED_PORT = 40000


def check_case():
    with Cluster(relay_count=0) as cluster:

        def send_reply(vm_port):
            return cluster.send_probe("host-1", "vm", vm_port, EGRESS)[0] == FORWARDED

        if "--average" in sys.argv:
            fields = {"source": "198.18.0.0/24", "description": "branch office 17"}
            rules = [
                {**build_rule(f"allow-branch-{index:04}", 10000 + index), **fields}
                for index in range(400 if IS_CONTROL else 798)
            ]
        else:
            rules = [build_rule(f"r{index}", 10000 + index) for index in range(1000 if IS_CONTROL else 1030)]
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE, *rules])
        cluster.call_api("PUT", "/v1/vms/neighbor", {"tenant": "acme", "policies": ["acme.vm"]})
        cluster.call_api("POST", "/v1/vms/neighbor/place", {"host": "host-1"})
        for rule in rules[1000:]:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": [rule["id"]]})
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", VM_PORT), 10) is not None, "no flow opened")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-1"))
        require(wait_until(lambda: send_reply(UNRELATED_PORT), 20) is not None, "the gate did not open")
        is_reopened = send_reply(VM_PORT) and cluster.is_forwarded("host-1", "vm", VM_PORT)
        return is_reopened, f"host-1 {'forwards' if is_reopened else 'drops'} the revoked flow"


run_case(check_case)
