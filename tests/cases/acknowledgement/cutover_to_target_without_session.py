#!/usr/bin/env python3
"""A cutover closes a forwarding source's gate although the target's agent is stopped, and lacks the VM's present rules.

Trigger: the target's agent is stopped with SIGTERM after the staging, and the VM's rules change.
Expected (docs/api.md): while the source forwards, a cutover first waits until the target has the present rules. A repeat
succeeds once the agent is back.
Got: the cutover is committed, so no host forwards, and an abort is refused.
--control: the target's agent is paused, and keeps its session.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule


def check_cutover():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        body = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
        if IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, "host-1")
        else:
            cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        cluster.send_request(
            "PUT", "/v1/policies/acme.vm?wait=false", {"rules": [ALLOW_RULE, build_rule("other", 2000)]}
        )
        status = cluster.send_request("POST", "/v1/vms/vm/migration/cutover?timeout_ms=1000", body)[0]
        time.sleep(0.3)
        does_source_forward = cluster.is_forwarded("host-0", "vm", ALLOWED_PORT)
        if IS_CONTROL:
            cluster.signal_nodes(signal.SIGCONT, "host-1")
        else:
            cluster.start_nodes("host-1")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", body)
        does_target_forward = cluster.is_forwarded("host-1", "vm", 2000)
        return not (does_source_forward and does_target_forward), (
            f"the cutover got {status}; the source still forwarded: {does_source_forward}; "
            f"the target forwarded after the repeat: {does_target_forward}"
        )


run_case(check_cutover)
