#!/usr/bin/env python3
"""A tenant's edits of the policy of its staged VMs make every takeover of the target host fail.

Trigger: 150 VMs with one policy of 900 rules are staged on host-1, as in an evacuation. Their tenant edits that policy 32 times.
The operator reloads the agent of host-1, three times.
Expected (docs/hypervisor.md): a takeover succeeds.
Got: each times out, because the successor builds 150 x 32 indexes while the predecessor's event loop is blocked.
--control: the edits precede the staging.
"""

import concurrent.futures
import random
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule

VM_COUNT, RULE_COUNT, EDIT_COUNT = 150, 900, 32
GENERATOR = random.Random(1)


def generate_port_range():
    first_port = GENERATOR.randrange(1, 60000)
    return f"{first_port}-{GENERATOR.randrange(first_port + 200, 65535)}"


def generate_rule(index):
    rule = build_rule(f"r{index}", generate_port_range(), GENERATOR.choice(["allow", "deny"]), index)
    return {**rule, "source_ports": generate_port_range(), "direction": ["ingress", "egress"][index % 2]}


def check_case():
    with Cluster(relay_count=0, spare_store_count=0) as cluster:

        def stage_vm(vm):
            cluster.call_api("PUT", f"/v1/vms/{vm}", {"tenant": "acme", "policies": ["acme.shared"]})
            cluster.call_api("POST", f"/v1/vms/{vm}/place", {"host": "host-0"})
            cluster.call_api("POST", f"/v1/vms/{vm}/migration", {"target": "host-1"})

        def stage_vms():
            with concurrent.futures.ThreadPoolExecutor(8) as pool:
                list(pool.map(stage_vm, [f"vm-{index}" for index in range(VM_COUNT)]))

        def edit_policy():
            for index in range(EDIT_COUNT):
                cluster.call_api("PATCH", "/v1/policies/acme.shared", {"add": [build_rule(f"e{index}", 100 + index)]})

        cluster.call_api("PUT", "/v1/policies/acme.shared", {"rules": list(map(generate_rule, range(RULE_COUNT)))})
        for run_step in (edit_policy, stage_vms) if IS_CONTROL else (stage_vms, edit_policy):
            run_step()
        directory = cluster.get_data_directory("host-1")
        for _ in range(3):
            start = time.monotonic()
            result = cluster.run_command("local", "restart", "--data-directory", directory, check=False)
            if result.returncode == 0:
                return False, f"the takeover took {time.monotonic() - start:.2f} s"
        return True, f"3 of 3 takeovers failed: {result.stderr.strip()}"


run_case(check_case)
