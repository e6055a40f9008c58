"""A source of release 0.2 hands the previous tenant's counters to the target, which gives it to the new tenant.

Trigger: acme's VM drops 5 packets on host-0, whose agent is of release 0.2. It is staged on host-1, given to globex, and cut over.
Expected (docs/api.md, Drops): globex reads none of acme's counters or drop records.
Got: its counters have acme's 5 drops.
`--control` runs the current release on host-0. `--before-staging` changes the tenant before the staging.
Needs $EPOCHWALL_PREVIOUS_BINARY.
"""

import os
import sys
import time

from api_driver import create_token, require
from fault_driver import Cluster, build_rule
from store_driver import run_case


class MixedCluster(Cluster):
    def build_command(self, node):
        command = super().build_command(node)
        if node == "host-0" and "--control" not in sys.argv:
            command[0] = os.path.abspath(os.environ["EPOCHWALL_PREVIOUS_BINARY"])
        return command


def check_case(_):
    with MixedCluster(relay_count=0, host_count=2) as cluster:
        token = create_token(cluster, "bob", "tenant", "globex")
        change_tenant = lambda: cluster.call_api("PUT", "/v1/vms/web", {"tenant": "globex", "policies": []})
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        for _ in range(5):
            require(not cluster.is_forwarded("host-0", "web", 23), "host-0 forwarded a denied packet")
        if "--before-staging" in sys.argv:
            change_tenant()
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        if "--before-staging" not in sys.argv:
            change_tenant()
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": epoch})
        time.sleep(1)
        status, reply = cluster.send_request("GET", "/v1/vms/web/drops", token=token)
        require(status == 200, f"globex got {status}: {reply}")
        return bool(
            reply["drops"] or reply["ingress"]["dropped"]
        ), f"globex got {reply['ingress']} and {reply['drops'][:1]}"


run_case(check_case)
