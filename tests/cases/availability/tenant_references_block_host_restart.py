#!/usr/bin/env python3
"""After an ordinary agent restart, a host that has one tenant's large rule sets never forwards again, and writes time out fleet-wide.

Trigger: a tenant with 13 VMs on host-0 attaches 16 policies to each. Every policy has 4,096 rules that name 8,192 address sets with
63-byte ids. That is 8,400 policies and sets and 851,968 rules, within the default quota. The tenant then sends nothing more, and the
agent of host-0 is restarted with SIGTERM. (The operator loads the empty sets in bulk, only to save the tenant 41 s of writes.)
Expected: the write is refused, or another tenant's VM on host-0 forwards again, and changes for host-1 stay fast (Recovery, Progress).
Got: the leader builds the host's whole state, 110 MB, under its lock again and again, and the agent never receives it. The other
tenant's VM drops all traffic, and writes for host-1 take seconds or time out.
The control uses the same number of rules without references.
"""

import concurrent.futures
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import DefaultThreadsCluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import read_clock, wait_until
from driver.workloads import GROUP_COUNT, POLICY_COUNT

VM_COUNT = 13
RECOVERY_TIMEOUT_SECONDS = 40


def format_set_id(index):
    return f"globex.{index:056}"


def check_promise():
    with DefaultThreadsCluster(relay_count=2) as cluster:
        leader = cluster.get_status()["leader"]
        cluster.create_vm("neighbor", "host-0", [build_rule("https", 443)])
        cluster.create_vm("remote", "host-1", [build_rule("https", 443)])
        cluster.call_api(
            "POST",
            "/v1/bulk",
            {
                "address_sets": [{"id": format_set_id(index), "addresses": []} for index in range(GROUP_COUNT)],
                "vms": [
                    {"id": f"vm-{index}", "tenant": "globex", "policies": [], "host": "host-0"}
                    for index in range(VM_COUNT)
                ],
            },
        )
        token = cluster.create_token("globex", "tenant", "globex")
        rules = [build_rule(f"rule-{index}", index + 1) for index in range(GROUP_COUNT // 2)]
        for index, rule in enumerate([] if IS_CONTROL else rules):
            rule.update(source_set=format_set_id(2 * index), destination_set=format_set_id(2 * index + 1))

        def send_write(method, path, body):
            """Returns the revision, or None if the write is refused."""
            while (response := cluster.send_request(method, f"{path}?wait=false", body, leader, token=token))[0] == 429:
                time.sleep(0.2)
            require(response[0] == 202 or 400 <= response[0] < 500, f"{method} {path} returned {response}")
            return response[1].get("revision")

        list_policies = lambda vm_index: [f"globex.policy-{vm_index}-{index}" for index in range(POLICY_COUNT)]
        with concurrent.futures.ThreadPoolExecutor(VM_COUNT) as executor:
            policies = [policy for index in range(VM_COUNT) for policy in list_policies(index)]
            list(executor.map(lambda policy: send_write("PUT", f"/v1/policies/{policy}", {"rules": rules}), policies))
        attach_policies = lambda index: send_write("PATCH", f"/v1/vms/vm-{index}", {"policies": list_policies(index)})
        accepted_count = sum(attach_policies(index) is not None for index in range(VM_COUNT))

        def measure_write(port):
            start, body = read_clock(), {"rules": [build_rule("https", 443), build_rule("extra", port)]}
            status = cluster.send_request("PUT", "/v1/policies/acme.remote?timeout_ms=10000", body, leader)[0]
            return round(read_clock() - start, 2), status

        ports = iter(range(1000, 60000))
        was_fast = wait_until(lambda: measure_write(next(ports))[0] < 0.2, 10) is not None
        print(
            f"before the restart: writes are fast: {was_fast}; the neighbor forwards: {cluster.is_forwarded('host-0', 'neighbor', 443)}"
        )

        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("host-0")
        writes = []

        def has_recovered():
            writes.append(measure_write(next(ports)))
            return cluster.is_forwarded("host-0", "neighbor", 443)

        recovery_seconds = wait_until(has_recovered, RECOVERY_TIMEOUT_SECONDS, interval=0.2)
        size_error_count = sum(path.read_text().count("exceeds the limit") for path in cluster.directory.glob("*.log"))
        outcome = (
            f"not within {RECOVERY_TIMEOUT_SECONDS} s"
            if recovery_seconds is None
            else f"after {recovery_seconds:.1f} s"
        )
        return recovery_seconds is None, (
            f"{accepted_count} attachments accepted; the neighbor forwarded again {outcome}; slowest write for "
            f"host-1 (seconds, status) {max(writes)}; {size_error_count} log lines say 'exceeds the limit'"
        )


run_case(check_promise)
