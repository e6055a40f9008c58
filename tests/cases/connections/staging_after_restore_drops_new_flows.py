#!/usr/bin/env python3
"""A VM that never left its host drops new UDP flows if it is staged between a restore and its host's next session.

Trigger: a VM runs on host-0, and a backup is restored while that agent is paused. The VM is staged on host-1, and the agent resumes.
--control: the VM is staged after host-0 has its session.
Expected (P6, docs/packets.md): the restore keeps the VM and its host, so the table has no gap.
Got: the table has a loss, and for 3 minutes each new UDP flow whose reverse the rules deny gets `connection_revoked`.
"""

import signal
import sys

from driver.case import run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

PORT = 5000


def list_violations():
    with Cluster(relay_count=0, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("udp", PORT)])
        backup_file = cluster.take_backup("backup")
        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready(live_host_count=1)

        def stage_vm():
            status, reply = cluster.send_request("POST", "/v1/vms/vm/migration?wait=false", {"target": "host-1"})
            require(status in (200, 202), f"the staging returned {status}: {reply}")

        def resume_host():
            cluster.signal_nodes(signal.SIGCONT, "host-0")
            require(wait_until(lambda: cluster.send_probe("host-0", "vm", PORT + 1)[1], 30) is not None, "no open gate")

        for step in (resume_host, stage_vm) if "--control" in sys.argv else (stage_vm, resume_host):
            step()
        verdict = cluster.send_probe("host-0", "vm", PORT)[0]
        return [f"a new flow that the rules permit got verdict {verdict}"] * (verdict != 0)


run_case(list_violations)
