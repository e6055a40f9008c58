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

from api_driver import build_client_command, create_token, require, run_script, start_proxy
from fault_driver import Cluster, build_rule, read_clock

COMMAND_TIMEOUT_SECONDS = 30
EDITS_PER_SECOND = 100
EDITOR_COUNT = 5


def check_promise(is_control):
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("https", 443)])
        deny_rule = {"id": "deny", "priority": 1, "direction": "ingress", "action": "deny"}
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [deny_rule]})
        token = create_token(cluster, "alice", "tenant", "acme")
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
            threading.Thread(target=edit_policy, args=(index,)) for index in range(0 if is_control else EDITOR_COUNT)
        ]
        for thread in threads:
            thread.start()
        time.sleep(1)
        urls = [start_proxy(leader, delay_seconds=0.01).url]
        command = build_client_command(
            cluster, "vm", "update", "web", "--operator-policies", "quarantine", "--timeout-ms", 2000, urls=urls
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
        require(is_control or statuses.count(202) > 50, f"the tenant's edits failed: {statuses[:20]}")
        is_quarantined = cluster.call_api("GET", "/v1/vms/web")["operator_policies"] == ["quarantine"]
        return exit_code is None, (
            f"exit code {exit_code} after {duration:.1f} s; quarantined: {is_quarantined}; "
            f"{statuses.count(202)} of {len(statuses)} tenant edits accepted"
        )


run_script(check_promise)
