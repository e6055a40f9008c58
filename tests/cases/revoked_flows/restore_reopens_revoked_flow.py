#!/usr/bin/env python3
"""A guest's datagram reopens a revoked UDP flow after a restore of the store. No agent stops, and no write is lost.

Trigger: a peer opens a flow, its ingress rule is removed with 200, and a backup is taken and restored.
Expected: the flow stays revoked for 180 s. --control: the case waits 40 s instead of the restore.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000


def list_violations():
    with Cluster(relay_count=0, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:

        def send_reply(vm_port):
            return cluster.send_probe("host-0", "vm", vm_port, EGRESS)[0] == FORWARDED

        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        # Packets over 2 s after the first reply make the flow a stream, whose timeout is 180 s.
        for _ in range(4):
            require(cluster.is_forwarded("host-0", "vm", VM_PORT) and send_reply(VM_PORT), "no flow opened")
            time.sleep(1)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        revocation_time = time.monotonic()
        require(not send_reply(VM_PORT), "the flow was not revoked")
        if IS_CONTROL:
            time.sleep(40)
        else:
            cluster.restore_backup(cluster.take_backup("backup"), "--confirm-stopped", "--resume-with-old-rules")
            cluster.wait_until_ready()
        require(wait_until(lambda: send_reply(VM_PORT + 1), 30) is not None, "the gate did not open")
        is_reopened = send_reply(VM_PORT) and cluster.is_forwarded("host-0", "vm", VM_PORT)
        age = time.monotonic() - revocation_time
        require(age < 170, f"the entry would have expired after {age:.0f} s")
        print(f"probed {age:.0f} s after the revocation")
        return ["host-0 forwards the revoked flow in both directions"] * is_reopened


run_case(list_violations)
