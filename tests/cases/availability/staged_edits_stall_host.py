#!/usr/bin/env python3
"""One tenant's edits of the policy of its staged VMs stall the target host's agent.

Trigger: 800 VMs with one policy of 900 rules are staged on host-1. Their tenant edits it with `wait=false` for 15 s, in 4 threads.
Expected (P6, docs/architecture.md): another VM on host-1 keeps forwarding, and an edit of its policy takes under 1 s.
Got: that edit takes seconds, and the VM can lose traffic, because each edit is saved for each staged VM.
--control: the VMs run on host-1, and are not staged.
--more-vms: 1,100 VMs. The agent fell behind, and each report then sorted every pending version of every VM.
"""

import concurrent.futures
import itertools
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, build_rule

VM_COUNT = 1100 if "--more-vms" in sys.argv else 800
RULE_COUNT, WRITER_COUNT, DURATION_SECONDS = 900, 4, 15


def check_case():
    with Cluster(relay_count=0, spare_store_count=0) as cluster, concurrent.futures.ThreadPoolExecutor(8) as pool:

        def create_vm(vm):
            cluster.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "acme", "policies": ["acme.shared"]})
            cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": "host-1" if IS_CONTROL else "host-0"})
            if not IS_CONTROL:
                cluster.call_api("POST", f"/v1/vms/{vm}/migration", {"target": "host-1"})

        def edit_policy(path, writer, interval_seconds):
            """Returns the latency of each edit."""
            latencies = []
            for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
                added, removed = [build_rule(f"w{writer}-{index}", 100 + index)], [f"w{writer}-{index - 1}"][:index]
                start = time.monotonic()
                cluster.send_request("PATCH", path, {"add": added, "remove": removed})
                latencies.append(time.monotonic() - start)
                time.sleep(interval_seconds)
            return latencies

        cluster.call_api("PUT", "/v1/policies/other.web", {"rules": [ALLOW_RULE]})
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "other", "policies": ["other.web"]})
        cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-1"})
        rules = [{**build_rule(f"r{index}", 2000 + index), "source": "198.18.0.0/24"} for index in range(RULE_COUNT)]
        cluster.call_api("PUT", "/v1/policies/acme.shared", {"rules": rules})
        list(pool.map(create_vm, [f"vm-{index}" for index in range(VM_COUNT)]))
        deadline = time.monotonic() + DURATION_SECONDS
        path = "/v1/policies/acme.shared?wait=false"
        writers = [pool.submit(edit_policy, path, writer, 0.005) for writer in range(WRITER_COUNT)]
        neighbor = pool.submit(edit_policy, "/v1/policies/other.web", 0, 0.3)
        dropped_seconds = cluster.measure_drops("host-1", "web", DURATION_SECONDS + 3)
        edit_count, latency = sum(len(writer.result()) for writer in writers), max(neighbor.result())
        message = f"during {edit_count} edits, the other VM had {dropped_seconds:.1f} s of drops"
        return dropped_seconds > 0 or latency > 1, f"{message}, and its slowest edit took {latency:.2f} s"


run_case(check_case)
