#!/usr/bin/env python3
"""`vm create --host` exits with 4 ("nothing changed") and leaves the VM behind, as a member of its groups.

Trigger: `epochwall vm create VM --host HOST` with a cordoned HOST.
Expected: after exit code 4 the VM does not exist (docs/cli.md: Exit codes).
Got: exit code 4. The VM exists, other VMs admit its address, and the same command with another host is refused with "already exists".
The control names a host that does not exist.
"""

import subprocess

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import is_forwarded_from
from driver.workloads import create_group_scenario


def check_promise():
    with Cluster(relay_count=0) as cluster:
        create_group_scenario(cluster)
        cluster.call_api("PUT", "/v1/hosts/host-0/cordon")

        def create_vm(host):
            arguments = [
                "vm",
                "create",
                "new",
                "--tenant",
                "acme",
                "--policies",
                "acme.admin",
                "--addresses",
                "10.0.0.9",
                "--host",
                host,
            ]
            return subprocess.run(cluster.build_client_command(*arguments), capture_output=True, text=True)

        first = create_vm("host-9" if IS_CONTROL else "host-0")
        exists = cluster.send_request("GET", "/v1/vms/new")[0] == 200
        is_admitted = is_forwarded_from("host-1", "server", "10.0.0.9", "10.0.0.5", 22)
        second = create_vm("host-1")
        return first.returncode == 4 and exists, (
            f"exit code {first.returncode} ({first.stderr.strip()}); VM exists: {exists}; its address "
            f"is admitted: {is_admitted}; exit code with host-1: {second.returncode}"
        )


run_case(check_promise)
