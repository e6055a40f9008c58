#!/usr/bin/env python3
"""Two concurrent `quota set` commands for different limits both exit with 0, and one of them is undone.

Trigger: `epochwall quota set acme --max-rules N` and `epochwall quota set acme --changes-per-second M` run at the same time.
Expected: `quota set` changes only the given limits, so after both succeed the quota has N and M.
Got: each command reads the whole quota and writes it back without a condition, so the later write restores the other limit's old value.
The control runs the two commands one after the other.
"""

import subprocess

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.proxies import ApiProxy

ROUND_COUNT = 20


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster:
        urls = [ApiProxy(cluster.get_status()["leader"], delay_seconds=0.005).url]
        lost_count = 0
        for index in range(ROUND_COUNT):
            expected = {"max_rules": 1000 + index, "changes_per_second": 10 + index}
            processes = []
            for name, value in expected.items():
                command = cluster.build_client_command(
                    "quota", "set", "acme", f"--{name.replace('_', '-')}", value, urls=urls
                )
                processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
                if IS_CONTROL:
                    processes[-1].wait()
            exit_codes = [process.wait() for process in processes]
            reply = cluster.call_api("GET", "/v1/quotas/acme")
            quota = reply.get("quota", reply)
            lost_count += any(
                code == 0 and quota[name] != value
                for code, (name, value) in zip(exit_codes, expected.items(), strict=False)
            )
        return lost_count > 0, f"{lost_count} of {ROUND_COUNT} rounds lost a limit whose command exited with 0"


run_case(check_promise)
