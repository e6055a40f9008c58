#!/usr/bin/env python3
"""An abort answers 200, and the CLI prints "open on its source", while the VM's gate is open on a third host.

Trigger: a migration from host-0 to host-1 is staged. The VM is then placed on host-2 with `expected_epoch`. The migration's
owner, which does not know that, aborts its epoch.
Expected: an abort "returns when the VM's gate is open on the source" (OpenAPI; docs/architecture.md), so this one is refused with 409.
Got: exit code 0 and "open on its source at epoch N". host-0 drops the VM's traffic, and N is the epoch of host-2.
The control leaves out the placement.
"""

import subprocess

from api_driver import build_client_command, run_script
from fault_driver import Cluster, build_rule


def check_promise(is_control):
    with Cluster(relay_count=0, host_count=3) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("https", 443)])
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        if not is_control:
            # The store may refuse the placement. The abort's answer must be true either way.
            status, reply = cluster.send_request(
                "POST", "/v1/vms/web/place", {"host": "host-2", "expected_epoch": epoch}
            )
            if status not in (200, 409):
                raise RuntimeError(f"the placement returned {status}: {reply}")
        command = build_client_command(cluster, "vm", "migrate", "web", "--abort", "--epoch", epoch)
        result = subprocess.run(command, capture_output=True, text=True)
        forwarders = [host for host in cluster.hosts if cluster.is_forwarded(host, "web", 443)]
        return result.returncode == 0 and forwarders != ["host-0"], (
            f"exit code {result.returncode}: {(result.stdout + result.stderr).strip()}; forwarding hosts: {forwarders}"
        )


run_script(check_promise)
