#!/usr/bin/env python3
"""Trigger: after the upgrade, a VM gets `dhcp_servers` and a second NIC. Then `vm update --addresses` of release 0.1 edits it.
Expected: "`vm update` changes only the given fields" (docs/cli.md of both releases), or a refusal.
Got: exit code 0. The NIC and `dhcp_servers` are gone.
Control: the same command of this release.
"""

import os
import subprocess

from fault_driver import build_rule
from operator_driver import OperatorCluster, run_script

NEW_FIELDS = {
    "dhcp_servers": ["10.9.9.9"],
    "additional_macs": ["00:00:5e:00:01:33"],
    "additional_nics": [{"id": "storage", "mac": "52:54:00:00:01:05", "addresses": ["10.1.0.5"]}],
}


def check_fields(is_control):
    with OperatorCluster(witness_count=0, relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PATCH", "/v1/vms/web", NEW_FIELDS)
        before = cluster.call_api("GET", "/v1/vms/web")
        command = cluster.build_client_command("vm", "update", "web", "--addresses", "10.0.0.5")
        command[0] = os.environ["EPOCHWALL_BINARY" if is_control else "EPOCHWALL_RELEASED_BINARY"]
        result = subprocess.run(command, capture_output=True, text=True)
        print(f"exit code {result.returncode}: {result.stdout}{result.stderr}", end="")
        after = cluster.call_api("GET", "/v1/vms/web")
        return [f"{field} became {after[field]}" for field in NEW_FIELDS if after[field] != before[field]]


run_script(check_fields)
