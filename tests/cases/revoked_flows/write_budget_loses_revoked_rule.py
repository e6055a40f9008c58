"""After 17 edits, the write budget delays the record of a rule, so a table loss reopens its revoked flow. --control: no earlier edits."""

import os
import shutil
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

MOUNT_POINT = "/dev/shm/run"


class RuntimeDirectoryCluster(Cluster):
    def build_command(self, node):
        flags = ["--runtime-directory", f"{MOUNT_POINT}/{node}"] if node.startswith("host-") else []
        return super().build_command(node) + flags


def check_case():
    os.mkdir(MOUNT_POINT)
    with RuntimeDirectoryCluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        for index in range(0 if IS_CONTROL else 17):
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule(f"r{index}", 100 + index)]})
            time.sleep(0.02)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("service", 5000)]})
        require(cluster.is_forwarded("host-0", "vm", 5000), "no flow opened")
        time.sleep(0.3)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        time.sleep(0.3)
        cluster.stop_nodes("host-0")
        shutil.rmtree(f"{MOUNT_POINT}/host-0")
        cluster.start_nodes("host-0")
        require(
            wait_until(lambda: cluster.send_probe("host-0", "vm", 6001, EGRESS)[0] == FORWARDED, 15) is not None,
            "the gate did not open",
        )
        cluster.send_probe("host-0", "vm", 5000, EGRESS)
        is_forwarded = cluster.is_forwarded("host-0", "vm", 5000)
        return is_forwarded, f"host-0 {'forwards' if is_forwarded else 'drops'} the revoked flow"


run_case(check_case)
