#!/usr/bin/env python3
"""One tenant's references make an operator's `vm list` hold a job permit for minutes, and its repeats block other operator commands.

Trigger: within its default quotas, a tenant attaches 16 policies that name 8,192 groups to each of its 1,000 VMs, with its own token.
The operator runs `vm list`, which times out, and runs it once more. Nobody sends anything else.
Expected (docs/architecture.md, Progress): the list returns, and `cluster status` and another tenant's block list are served afterwards.
Got: a list computes 131,072 versions for each VM, and goes on after its caller has left. The two lists hold all permits of the writers' queue.
--control: the rules name no group.
"""

import os
import subprocess
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import DefaultThreadsCluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import read_clock
from driver.workloads import create_large_policies

VM_COUNT, TIMEOUT_MS = 1000, 3000


def check_promise():
    # A node with up to 11 CPUs has two job permits.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    with DefaultThreadsCluster(store_count=1, relay_count=0, host_count=1) as cluster:
        cluster.create_vm("victim", "host-0", [build_rule("https", 443)])
        vms = [{"id": f"vm-{index}", "tenant": "globex", "policies": []} for index in range(VM_COUNT)]
        cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        token = cluster.create_token("globex", "tenant", "globex")
        body, start = {"policies": create_large_policies(cluster, token, has_references=not IS_CONTROL)}, read_clock()
        for vm in vms:
            while (status := cluster.send_request("PATCH", f"/v1/vms/{vm['id']}", body, token=token)[0]) == 429:
                time.sleep(0.02)
            require(status == 200, f"the attachment to {vm['id']} returned {status}")
        print(f"the attachments took {read_clock() - start:.0f} s", flush=True)

        def run_command(*arguments, input_text=""):
            command, start = cluster.build_client_command(*arguments, "--timeout-ms", TIMEOUT_MS), read_clock()
            result = subprocess.run(command, input=input_text, capture_output=True, text=True)
            print(
                f"{' '.join(arguments)}: exit {result.returncode} after {read_clock() - start:.1f} s {result.stderr[-200:]}"
            )
            return result.returncode

        commands = [("vm", "list")] * 2 + [("cluster", "status"), ("host", "list")]
        failures = [" ".join(command) for command in commands if run_command(*command)]
        denials = [build_rule(f"deny-{index}", index + 1, "deny", 1) for index in range(500)]
        status, reply = cluster.send_request(
            "PATCH", f"/v1/policies/acme.victim?timeout_ms={TIMEOUT_MS}", {"add": denials}
        )
        failures += [f"a patch of 500 rules ({status}: {reply.get('detail')})"] * (status != 200)
        return bool(failures), f"failed commands: {failures}"


run_case(check_promise)
