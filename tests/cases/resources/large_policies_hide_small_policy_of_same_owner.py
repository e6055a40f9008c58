#!/usr/bin/env python3
"""A small policy waits behind its owner's large ones on a host, because only the oldest 64 are candidates.

Trigger: 20 VMs, each with 16 policies of 10,000 rules that the operator owns, are placed on a host. Then a running VM of another
tenant on that host gets the operator's quarantine policy of one rule.
Expected (docs/architecture.md): the change waits for no other VM's fetch or index build.
Got: it waits until all but 64 of the large policies are fetched.
--control: the quarantine policy has another owner.
"""

import concurrent.futures

from driver.case import IS_CONTROL, run_case
from driver.cluster import DefaultThreadsCluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import read_clock, wait_until

VM_COUNT, POLICIES_PER_VM, RULE_COUNT = 20, 16, 10_000


def check_promise():
    with DefaultThreadsCluster(store_count=1, relay_count=1, host_count=1) as cluster:
        cluster.create_vm("small", "host-0", [build_rule("https", 443)])
        quarantine = "acme.quarantine" if IS_CONTROL else "quarantine"
        cluster.call_api("PUT", f"/v1/policies/{quarantine}", {"rules": [build_rule("block", 443, "deny")]})
        rules = [
            {**build_rule(f"r{index}", index + 1), "source": f"11.0.{index >> 8}.{index & 255}"}
            for index in range(RULE_COUNT)
        ]
        body = {"rules": [*rules, build_rule("open", 443)]}
        policy_lists = [[f"p{vm:02}-{index}" for index in range(POLICIES_PER_VM)] for vm in range(VM_COUNT)]
        with concurrent.futures.ThreadPoolExecutor(2) as executor:
            list(
                executor.map(
                    lambda policy: cluster.call_api("PUT", f"/v1/policies/{policy}", body), sum(policy_lists, [])
                )
            )
        vms = [
            {"id": f"vm-{index}", "tenant": "globex", "policies": [], "operator_policies": policies, "host": "host-0"}
            for index, policies in enumerate(policy_lists)
        ]

        def count_open_gates():
            return sum(cluster.is_forwarded("host-0", vm["id"], 443) for vm in vms)

        cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        first_count, start = count_open_gates(), read_clock()
        require(first_count < VM_COUNT // 4, f"{first_count} gates were open before the change")
        cluster.call_api("PATCH", "/v1/vms/small", {"operator_policies": [quarantine]})
        duration, opened_count = read_clock() - start, count_open_gates() - first_count
        require(wait_until(lambda: count_open_gates() == VM_COUNT, 60) is not None, "a gate did not open")
        return opened_count >= VM_COUNT // 4, (
            f"the change took {duration:.3f} s, in which {opened_count} of {VM_COUNT} other gates opened; "
            f"all were open after {read_clock() - start:.3f} s"
        )


run_case(check_promise)
