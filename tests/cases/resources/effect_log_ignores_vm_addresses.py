#!/usr/bin/env python3
"""Writes of a VM with many addresses make every store node's memory grow by gigabytes (the 64 MiB effect log, the sizing of 4 GiB).

Trigger: four VMs have 16 NICs with 256 addresses each, which the API allows. They migrate between two hosts, 4,000 times in
all. There is no fault. Any other write of such a VM, such as its tenant's change of `policies`, has the same effect.
Expected: the state does not grow, so a store node's memory grows by little more than its caches.
Got: every store node keeps about 380 KB for each migration. It reaches 1.4 GiB here, and stops only at 6 GiB.
Control: each VM has one address.
"""

import concurrent.futures
import time

from driver.case import IS_CONTROL, run_case
from driver.load import OUTAGE_RETRIES, LoadCluster
from driver.rules import BASE_RULE

GROWTH_LIMIT_MIB, VM_COUNT, MIGRATION_COUNT, TIME_LIMIT_SECONDS = 400, 4, 4000, 80


def migrate_repeatedly(cluster, vm, deadline):
    """Returns the number of migrations."""
    for index in range(MIGRATION_COUNT // VM_COUNT):
        epoch = cluster.call_api("POST", f"/v1/vms/{vm}/migration", {"target": f"host-{1 - index % 2}"})["epoch"]
        cluster.call_api("POST", f"/v1/vms/{vm}/migration/cutover", {"epoch": epoch})
        if time.monotonic() > deadline:
            break
    return index + 1


def check_promise():
    nic_count, address_count = (1, 1) if IS_CONTROL else (16, 256)
    list_addresses = lambda nic: [f"10.{nic}.{index // 200}.{index % 200 + 5}" for index in range(address_count)]
    additional_nics = [{"id": f"eth{nic}", "addresses": list_addresses(nic)} for nic in range(1, nic_count)]
    specification = {
        "tenant": "acme",
        "policies": ["acme.main"],
        "addresses": list_addresses(0),
        "additional_nics": additional_nics,
    }
    vms = [f"router-{index}" for index in range(VM_COUNT)]
    with LoadCluster(retry_policy=OUTAGE_RETRIES) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.main", {"rules": [BASE_RULE]})
        for vm in vms:
            cluster.call_api("PUT", f"/v1/vms/{vm}", specification)
            cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": "host-0"})
        measure_memory = lambda: [cluster.get_memory_mib(store, "RssAnon") for store in cluster.list_nodes("store")]
        initial_memory, deadline = measure_memory(), time.monotonic() + TIME_LIMIT_SECONDS
        with concurrent.futures.ThreadPoolExecutor(VM_COUNT) as executor:
            migration_count = sum(executor.map(lambda vm: migrate_repeatedly(cluster, vm, deadline), vms))
        time.sleep(5)
        final_memory = measure_memory()
        growth_mib = min(final - initial for initial, final in zip(initial_memory, final_memory, strict=False))
        return (
            growth_mib > GROWTH_LIMIT_MIB,
            f"after {migration_count} migrations, the store nodes went from {initial_memory} to {final_memory} MiB",
        )


run_case(check_promise)
