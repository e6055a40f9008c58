#!/usr/bin/env python3
"""A tenant's accepted writes of one VM with many addresses stall every other tenant's changes (Progress, docs/architecture.md, docs/api.md).

Trigger: a VM has 16 NICs with 256 addresses each, which the API allows. No rule names a group. Its tenant swaps the order
of its two empty policies 190 times a second, within the default quota, for 10 s. There is no fault.
Expected: another tenant's one-rule change takes milliseconds.
Got: it takes many seconds, also after the first tenant has stopped, because every replica compares each address of the VM
with every other one while it applies each write.
Control: the VM has one address.
"""

from driver.case import IS_CONTROL, run_case
from driver.load import OUTAGE_RETRIES, LoadCluster

LATENCY_LIMIT_MS = 3000


def check_promise():
    nic_count, address_count = (1, 1) if IS_CONTROL else (16, 256)
    list_addresses = lambda nic: [f"10.{nic}.{index // 200}.{index % 200 + 5}" for index in range(address_count)]
    with LoadCluster(retry_policy=OUTAGE_RETRIES) as cluster:
        neighbor_token, token = cluster.create_tenant("neighbor", ["host-1"]), cluster.create_tenant_token("acme")
        policies = ["acme.first", "acme.second"]
        for policy in policies:
            cluster.call_api("PUT", f"/v1/policies/{policy}", {"rules": []}, token=token)
        additional_nics = [{"id": f"eth{nic}", "addresses": list_addresses(nic)} for nic in range(1, nic_count)]
        specification = {
            "tenant": "acme",
            "policies": policies,
            "addresses": list_addresses(0),
            "additional_nics": additional_nics,
        }
        cluster.call_api("PUT", "/v1/vms/router", specification)
        build_request = lambda index: ("PATCH", "/v1/vms/router", {"policies": policies[:: (-1, 1)[index % 2]]}, token)
        writes, changes = cluster.run_async(
            cluster.measure_requests(build_request, 190, 10), cluster.measure_changes("neighbor", neighbor_token, 15, 2)
        )
        print(f"the tenant's writes: {writes}")
        return changes.get_percentile(100) > LATENCY_LIMIT_MS, f"the other tenant's changes: {changes}"


run_case(check_promise)
