#!/usr/bin/env python3
"""`local release` of an aborted epoch succeeds while the source keeps forwarding.

Trigger: a migration is staged, released on the source, and aborted. The source forwards again at a new epoch. The
hypervisor then repeats the release of the aborted epoch.
Expected: 409, because the epoch is no longer staged (docs/hypervisor.md, Local API).
Got: 200, which tells the hypervisor to resume the VM on the target. The source's gate stays open, and the target's closed.
--control leaves out the first release.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT


def release_aborted_epoch():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        body = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
        if not IS_CONTROL and cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", body) != 200:
            raise RuntimeError(f"the first release of {body} was refused")
        cluster.call_api("POST", "/v1/vms/vm/migration/abort", body)
        time.sleep(12)
        status = cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", body)
        forwarding_hosts = [host for host in cluster.hosts if cluster.is_forwarded(host, "vm", ALLOWED_PORT)]
        return (
            status == 200,
            f"the release 12 s after the abort returned {status}; forwarding hosts: {forwarding_hosts}",
        )


run_case(release_aborted_epoch)
