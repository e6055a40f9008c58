#!/usr/bin/env python3
"""An abort answers 200, and the CLI prints "open on its source", while the VM's gate is open on a third host.

Trigger: a migration from host-0 to host-1 is staged, and the VM is placed on host-2 with `expected_epoch`. If the store refuses
that, the migration is aborted first. The migration's owner, which does not know of the placement, then aborts its epoch.
Expected: that abort fails, and only host-2 forwards. Any earlier one succeeds, and only host-0 forwards.
Got: exit code 0 and "open on its source at epoch N". host-0 drops the VM's traffic, and N is the epoch of host-2.
The control leaves out the placement.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_abort(cluster, epoch, expected_host):
    result = cluster.run_client("vm", "migrate", "web", "--abort", "--epoch", epoch, check=False)
    forwarders = [host for host in cluster.hosts if cluster.is_forwarded(host, "web", 443)]
    has_bug = forwarders != [expected_host] or (result.returncode == 0) != (expected_host == "host-0")
    output = (result.stdout + result.stderr).strip()
    return has_bug, f"exit code {result.returncode}: {output}; forwarding hosts: {forwarders}"


def check_promise():
    with Cluster(relay_count=0, host_count=3) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("https", 443)])
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        if IS_CONTROL:
            return check_abort(cluster, epoch, "host-0")
        status, reply = cluster.send_request("POST", "/v1/vms/web/place", {"host": "host-2", "expected_epoch": epoch})
        if status != 200:
            require(
                reply.get("type", "").endswith(":migration-in-progress"), f"the placement returned {status}: {reply}"
            )
            has_bug, summary = check_abort(cluster, epoch, "host-0")
            if has_bug:
                return has_bug, summary
            latest_epoch = cluster.call_api("GET", "/v1/vms/web")["latest_epoch"]
            cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-2", "expected_epoch": latest_epoch})
        return check_abort(cluster, epoch, "host-2")


run_case(check_promise)
