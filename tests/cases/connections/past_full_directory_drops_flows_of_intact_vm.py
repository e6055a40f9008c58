"""The runtime tmpfs is full briefly while another VM, since deleted, gets its table. A later crash drops permitted flows of a VM
whose table is intact. --control: the tmpfs is never full."""

import contextlib
import os
import subprocess
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

MOUNT_POINT = "/dev/shm/run"


class RuntimeDirectoryCluster(Cluster):
    def build_command(self, node):
        flags = ["--runtime-directory", f"{MOUNT_POINT}/{node}"] if node.startswith("host-") else []
        return super().build_command(node) + flags


def check_case():
    os.mkdir(MOUNT_POINT)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", MOUNT_POINT], check=True)
    with RuntimeDirectoryCluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("vm", "host-0", [EGRESS_RULE, build_rule("all-udp", "1-65535")])
        require(cluster.is_forwarded("host-0", "vm", 5000), "no flow opened")
        with open(f"{MOUNT_POINT}/filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
            while not IS_CONTROL:
                filler.write(bytes(4096))
        cluster.create_vm("other", "host-0", [build_rule("service", 5000)])
        require(cluster.is_forwarded("host-0", "other", 5000), "the other VM has no flow")
        os.remove(f"{MOUNT_POINT}/filler")
        cluster.call_api("DELETE", "/v1/vms/other")
        time.sleep(1)
        cluster.stop_nodes("host-0")
        cluster.start_nodes("host-0")
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", 5000), 15) is not None, "the gate did not open")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["all-udp"]})
        verdicts = {
            VERDICT_NAMES[cluster.send_probe("host-0", "vm", port, EGRESS, 53)[0]] for port in range(40000, 40020)
        }
        return verdicts != {"forwarded"}, f"the verdicts of 20 permitted DNS queries are {sorted(verdicts)}"


run_case(check_case)
