#!/usr/bin/env python3
"""A takeover that times out exits with 0 and prints nothing (docs/hypervisor.md, Restarts: "the command fails").

Trigger: run a second `epochwall agent --take-over`, the documented way without systemd. The new process needs over half of
the remaining lease to load the connection tables; here it is paused for 4 s. Twenty full tables on a busy host do the same.
Expected: the new process exits with a status other than 0, and an error.
Got: it exits with 0 and no output, while the old process keeps running.
Control: no pause, so that the takeover succeeds.
"""

import os
import signal
import subprocess
import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.load import OUTAGE_RETRIES, LoadCluster, open_connections
from driver.rules import TRACKED_RULE
from driver.waiting import wait_until

VM_COUNT, CONNECTION_COUNT = 3, 250_000


def has_table_file(process_id):
    """Returns whether the process has begun to import a connection table."""
    with open(f"/proc/{process_id}/maps") as maps_file:
        return "@process-" in maps_file.read()


def check_promise():
    with LoadCluster(retry_policy=OUTAGE_RETRIES) as cluster:
        cluster.create_tenant("acme", ["host-0"] * VM_COUNT, [TRACKED_RULE])
        for index in range(VM_COUNT):
            open_connections(cluster, "host-0", f"acme-{index}", CONNECTION_COUNT)
        command = [*cluster.nodes["host-0"]["command"], "--take-over"]
        successor = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if not IS_CONTROL:
            require(
                wait_until(lambda: has_table_file(successor.pid), 10, 0.001) is not None,
                "the new process imported no table",
            )
            os.kill(successor.pid, signal.SIGSTOP)
            time.sleep(4)
            os.kill(successor.pid, signal.SIGCONT)
        try:
            output, _ = successor.communicate(timeout=5)
        except subprocess.TimeoutExpired:
            successor.kill()
            return (
                False,
                f"the new process runs, and the old one {'also runs' if cluster.is_running('host-0') else 'has exited'}",
            )
        print("the old process logged:", cluster.read_log("host-0").splitlines()[-1])
        return successor.returncode == 0, f"the new process exited with {successor.returncode}, and printed {output!r}"


run_case(check_promise)
