#!/usr/bin/env python3
"""A tenant that edits its own policy within its quota keeps the operator's `vm update` from ever taking effect or returning.

Trigger: the tenant patches an attached policy 100 times a second (half of its default quota). The operator, whose client is 10 ms
from the store in each direction, runs `epochwall vm update VM --operator-policies quarantine --timeout-ms 2000`.
Expected: the command changes only `operator_policies`, and returns (docs/cli.md: VMs); at the least it fails within its timeout.
Got: each of its conditional writes is 412, because a VM's version also advances with its policies. It repeats them without a limit
and prints nothing. The VM is not quarantined while the tenant goes on.
The control leaves out the tenant's edits.
"""

import subprocess
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.proxies import ApiProxy
from driver.rules import build_rule
from driver.waiting import read_clock

COMMAND_TIMEOUT_SECONDS = 30
EDITS_PER_SECOND = 100
EDITOR_COUNT = 5


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("https", 443)])
        deny_rule = {"id": "deny", "priority": 1, "direction": "ingress", "action": "deny"}
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [deny_rule]})
        token = cluster.create_token("alice", "tenant", "acme")
        leader = cluster.get_status()["leader"]
        stop_event, statuses = threading.Event(), []

        def edit_policy(editor_index):
            next_time, is_present = read_clock() + editor_index / EDITS_PER_SECOND, False
            while not stop_event.wait(max(0, next_time - read_clock())):
                next_time = max(next_time + EDITOR_COUNT / EDITS_PER_SECOND, read_clock())
                rule_id = f"toggle-{editor_index}"
                patch = {"remove": [rule_id]} if is_present else {"add": [build_rule(rule_id, 9000)]}
                statuses.append(
                    cluster.send_request("PATCH", "/v1/policies/acme.web?wait=false", patch, leader, token=token)[0]
                )
                is_present ^= statuses[-1] == 202

        threads = [
            threading.Thread(target=edit_policy, args=(index,)) for index in range(0 if IS_CONTROL else EDITOR_COUNT)
        ]
        for thread in threads:
            thread.start()
        time.sleep(1)
        urls = [ApiProxy(leader, delay_seconds=0.01).url]
        command = cluster.build_client_command(
            "vm", "update", "web", "--operator-policies", "quarantine", "--timeout-ms", 2000, urls=urls
        )
        start = read_clock()
        try:
            exit_code = subprocess.run(command, capture_output=True, timeout=COMMAND_TIMEOUT_SECONDS).returncode
        except subprocess.TimeoutExpired:
            exit_code = None
        duration = read_clock() - start
        stop_event.set()
        for thread in threads:
            thread.join()
        require(IS_CONTROL or statuses.count(202) > 50, f"the tenant's edits failed: {statuses[:20]}")
        is_quarantined = cluster.call_api("GET", "/v1/vms/web")["operator_policies"] == ["quarantine"]
        return exit_code is None, (
            f"exit code {exit_code} after {duration:.1f} s; quarantined: {is_quarantined}; "
            f"{statuses.count(202)} of {len(statuses)} tenant edits accepted"
        )


run_case(check_promise)
