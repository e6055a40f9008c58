#!/usr/bin/env python3
"""`vm update` and `policy rollback` fail on a tenant's read limit, which docs/cli.md says that they wait out.

Trigger: another program with the tenant's token polls a VM as fast as it can, until 1 s after each command has started.
Expected (docs/cli.md: Quotas, "Commands that change policies or VMs wait out the rate limit"): exit code 0.
Got: exit code 7 at once, with HTTP 429.
--control: the command is `policy apply`, under the same load.
"""

import itertools
import threading
import time

from driver.case import IS_CONTROL
from driver.rule_cluster import run_rule_case

PRIORITIES = itertools.count(2)


def run_under_read_load(cluster, command):
    # A rollback of a rollback needs `--to`, so each command finds a new version.
    rule = {"id": "all", "priority": next(PRIORITIES), "direction": "ingress", "action": "allow"}
    cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [rule]})
    is_finished = threading.Event()

    def poll_vm():
        while not is_finished.is_set():
            cluster.send_request("GET", "/v1/vms/web")

    poller = threading.Thread(target=poll_vm)
    poller.start()
    time.sleep(1)
    threading.Timer(1, is_finished.set).start()
    result = cluster.run_client(*command, check=False)
    poller.join()
    print(f"{command[0]} {command[1]}: {result.stderr}exit code {result.returncode}")
    return result.returncode


def list_failures(cluster):
    for rules in ([], [{"id": "all", "priority": 1, "direction": "ingress", "action": "allow"}]):
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": rules})
    cluster.place_vm("web", [])
    cluster.token = cluster.run_client("token", "create", "alice", "--tenant", "acme").stdout.strip()
    commands = [["vm", "update", "web", "--policies", "acme.web"], ["policy", "rollback", "acme.web"]]
    if IS_CONTROL:
        commands = [["policy", "apply", "acme.web", cluster.write_file("rules.json", [])]]
    # A command's read can find a free token in the bucket, so each command runs three times.
    return sorted(
        {
            f"`{command[0]} {command[1]}` exited with {exit_code}"
            for command in commands * 3
            if (exit_code := run_under_read_load(cluster, command))
        }
    )


run_rule_case(list_failures)
