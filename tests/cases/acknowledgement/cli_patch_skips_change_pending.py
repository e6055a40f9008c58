#!/usr/bin/env python3
"""A repeated `policy patch --remove` reports that the rule does not exist while a host still forwards under it.

Trigger: the VM's host is cut off. `policy patch --remove ssh --timeout-ms 500` exits with 6, and is run again without `--no-wait`.
Expected: as over HTTP, the refusal waits until the removal is enforced, or is 409 `change-pending` (docs/api.md: Writes).
Got: 422 "does not exist" at once, because the CLI sends every write with `wait=false`. The host forwards for the rest of its lease.
The control sends the repeat over HTTP.
"""

import subprocess

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_promise():
    with Cluster(relay_count=0) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("ssh", 22)])
        cluster.isolate_nodes("host-0")
        command = cluster.build_client_command("policy", "patch", "acme.web", "--remove", "ssh")
        first = subprocess.run([*command, "--timeout-ms", "500"], capture_output=True, text=True)
        require(first.returncode == 6, f"the first patch exited with {first.returncode}: {first.stderr}")
        if IS_CONTROL:
            status, reply = cluster.send_request("PATCH", "/v1/policies/acme.web", {"remove": ["ssh"]})
            message = f"{reply.get('detail')} (HTTP {status})"
        else:
            message = subprocess.run(command, capture_output=True, text=True).stderr.strip()
        is_forwarded = cluster.is_forwarded("host-0", "web", 22)
        return (
            "HTTP 422" in message and is_forwarded,
            f"the repeat said: {message}; the host still forwards: {is_forwarded}",
        )


run_case(check_promise)
