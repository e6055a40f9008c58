#!/usr/bin/env python3
"""An agent keeps about 800 bytes for every VM id that it has ever held (the sizing of "8 MiB, plus connection tables").

Trigger: 30,000 VMs with distinct ids are created on one host and deleted, 100 at a time. There is no fault.
Expected: the agent's memory is the same after the last round as after the first rounds, because it holds no VM.
Got: it grows linearly, by about 22 MiB here, until the agent restarts.
Control: every round uses the same 100 ids.
"""

import asyncio

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.load import OUTAGE_RETRIES, LoadCluster
from driver.rules import BASE_RULE

ROUND_COUNT, ROUND_VM_COUNT, WARM_UP_ROUND_COUNT, GROWTH_LIMIT_MIB = 300, 100, 20, 8


def check_promise():
    with LoadCluster(retry_policy=OUTAGE_RETRIES) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.main", {"rules": [BASE_RULE]})

        async def run_rounds():
            samples = []
            for round_index in range(ROUND_COUNT):
                vms = [f"vm-{(0 if IS_CONTROL else round_index):016x}-{index:016x}" for index in range(ROUND_VM_COUNT)]
                body = {
                    "policies": [],
                    "vms": [{"id": vm, "tenant": "acme", "policies": ["acme.main"], "host": "host-0"} for vm in vms],
                }
                results = [await cluster.send_async("POST", "/v1/bulk", body)]
                results += await asyncio.gather(*(cluster.send_async("DELETE", f"/v1/vms/{vm}") for vm in vms))
                require(all(status == 200 for status, _ in results), f"round {round_index} failed: {set(results)}")
                samples.append(cluster.get_memory_mib("host-0", "RssAnon"))
            return samples

        (samples,) = cluster.run_async(run_rounds())
        return samples[-1] - samples[
            WARM_UP_ROUND_COUNT
        ] > GROWTH_LIMIT_MIB, f"the agent's memory in MiB, every 5,000 VMs: {samples[::50] + samples[-1:]}"


run_case(check_promise)
