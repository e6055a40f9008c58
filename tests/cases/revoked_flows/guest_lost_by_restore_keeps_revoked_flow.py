#!/usr/bin/env python3
"""The peer of a revoked outbound UDP flow passes under an inbound rule, after a restore has lost the running VM.

Trigger: a VM is created after a backup, and opens a flow. Its agent crashes and loses its runtime directory, and the backup is
restored. The VM is created and placed again, the peer sends, and the egress rule is removed with 200.
--restart: the agent restarts once more before the placement. --no-restore: the store is not restored, and the VM is placed
again while its agent is stopped. --control: the agent keeps its runtime directory.
Expected (Connections): the revocation cuts the flow. Got: it is forwarded in both directions, as an inbound flow.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000


def list_violations():
    with Cluster(
        relay_count=0, host_count=1, witness_count=3, lease_ms=2000, has_runtime_directories=True, settle_seconds=1
    ) as cluster:

        def send_from_guest():
            return cluster.send_probe("host-0", "vm", VM_PORT, EGRESS)[0] == FORWARDED

        backup_file = cluster.take_backup("backup")
        rules = [build_rule("service", VM_PORT), EGRESS_RULE]
        cluster.create_vm("vm", "host-0", rules)
        require(send_from_guest() and cluster.is_forwarded("host-0", "vm", VM_PORT), "no flow opened")
        cluster.stop_nodes("host-0", signal_number=signal.SIGKILL)
        cluster.clear_runtime_directories(*["host-0"] * (not IS_CONTROL))
        if "--no-restore" in sys.argv:
            # The first placement ends the session, so that none can have had the second.
            for _ in range(2):
                body = {"host": "host-0", "expected_epoch": cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]}
                status, reply = cluster.send_request("POST", "/v1/vms/vm/place?wait=false", body)
                require(status in (200, 202), f"the placement returned {status}: {reply}")
                end_time = wait_until(lambda: cluster.call_api("GET", "/v1/hosts/host-0")["session"] is None, 30)
                require(end_time is not None, "the session did not end")
            cluster.start_nodes("host-0")
        else:
            cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
            cluster.start_nodes("host-0")
            cluster.wait_until_ready()
            if "--restart" in sys.argv:
                cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
                cluster.start_nodes("host-0")
                cluster.wait_until_ready()
            cluster.create_vm("vm", "host-0", rules)
        require(wait_until(lambda: cluster.send_probe("host-0", "vm", VM_PORT + 1)[1], 30) is not None, "no open gate")
        require(cluster.is_forwarded("host-0", "vm", VM_PORT), "both rules permit the flow, but it was dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": [EGRESS_RULE["id"]]})
        is_open = cluster.is_forwarded("host-0", "vm", VM_PORT) or send_from_guest()
        return ["host-0 forwards the revoked flow"] * is_open


run_case(list_violations)
