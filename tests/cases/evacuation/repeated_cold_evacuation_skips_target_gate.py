#!/usr/bin/env python3
"""A repeated `host evacuate --cold` exits with 0 although the gate on the new host is not open.

Trigger: host-0 is dead. host-1 is cut off from the store just before `host evacuate host-0 --cold`, so the placement is
committed but times out. The command says to run it again.
Expected: after exit code 0, host-1 forwards the VM's packets.
Got: the repeat prints an empty table and exits with 0, while no host forwards the VM.
--control: host-1 is not cut off.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

VM_PORT, ATTEMPT_LIMIT = 5000, 5


def list_violations():
    with Cluster(relay_count=0) as cluster:

        def wait_for_state(host, expected_state):
            elapsed = wait_until(lambda: cluster.call_api("GET", f"/v1/hosts/{host}")["state"] == expected_state, 30)
            require(elapsed is not None, f"{host} did not become {expected_state}")

        def evacuate_host():
            result = cluster.run_client("host", "evacuate", "host-0", "--cold", "--timeout-ms", 5000, check=False)
            print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
            return result.returncode

        cluster.create_vm("web", "host-0", [build_rule("service", VM_PORT)])
        cluster.stop_nodes("host-0")
        wait_for_state("host-0", "silent")
        # The command changes nothing if the store notices the partition first.
        for _ in range(ATTEMPT_LIMIT):
            cluster.block_links([])
            wait_for_state("host-1", "live")
            if not IS_CONTROL:
                cluster.isolate_nodes("host-1")
            first_exit_code = evacuate_host()
            if cluster.call_api("GET", "/v1/vms/web")["host"] == "host-1":
                break
        else:
            raise RuntimeError(f"the VM was not placed on host-1 in {ATTEMPT_LIMIT} attempts")
        require((first_exit_code == 0) == IS_CONTROL, f"the first command exited with {first_exit_code}")
        if evacuate_host() or wait_until(lambda: cluster.is_forwarded("host-1", "web", VM_PORT), 2) is not None:
            return []
        return [f"the first command exited with {first_exit_code} and its repeat with 0, but host-1 drops the packets"]


run_case(list_violations)
