#!/usr/bin/env python3
"""Just after `cluster set-lease` has shortened the lease, a running host is `silent`, and `--cold` takes its VM's gate.

Trigger: the lease goes from 5,000 to 300 ms, and `host evacuate host-0 --cold` follows.
Expected (docs/cli.md): the command refuses a host that is running.
Got: the host is `silent` until its next renewal, and the command exits with 0.
--control: the lease stays at 5,000 ms.
"""

from driver.testbed import run_testbed_case
from driver.waiting import wait_or_raise


def check_case(testbed, arguments):
    cluster = testbed.cluster
    testbed.create_vm("web", "host-0")

    def get_host(host):
        return cluster.call_api("GET", f"/v1/hosts/{host}")

    wait_or_raise(lambda: 400 < (get_host("host-0")["last_renewal_ms"] or 0) < 800, "host-0 is between two renewals")
    cluster.call_api("PUT", "/v1/cluster/lease", {"duration_ms": 5000 if arguments.control else 300})
    states = {host: get_host(host)["state"] for host in cluster.list_nodes("agent")}
    exit_code, _ = testbed.run_client("host", "evacuate", "host-0", "--cold")
    is_open = testbed.is_gate_open("host-0", "web")
    has_bug = states["host-0"] == "silent"
    return has_bug, f"states {states}, exit code {exit_code}, open on host-0: {is_open}"


run_testbed_case(check_case, needs_qemu=False, host_count=6)
