#!/usr/bin/env python3
"""Preparing a migration returns 200 without the connection table while the source agent is gracefully stopped.

Trigger: the source agent is down between SIGTERM and its next start, and the orchestrator stages and cuts over meanwhile.
Expected (docs/api.md, Writes): staging returns 200 only once the target has merged the connection table. After SIGKILL it
returns 504, and says that a cutover would drop the connections.
Got: 200 for both calls, and the connection is dropped on the target as no_matching_rule.
--control: the source agent keeps running.
"""

import signal

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import ACK, EGRESS, build_handshake, build_tcp_frame
from driver.rules import EGRESS_RULE


def check_case():
    with DevCluster() as cluster:
        cluster.create_vm("web", "host-0", [EGRESS_RULE])
        verdicts = cluster.get_verdicts(
            "host-0", "web", build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, 40000, 443, EGRESS), window_size=1
        )
        require(set(verdicts) == {"forwarded"}, f"the handshake got {verdicts}")
        if not IS_CONTROL:
            cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        status, reply = cluster.send_request("POST", "/v1/vms/web/migration?timeout_ms=2000", {"target": "host-1"})
        require(status != 0, f"the staging got no response: {reply}")
        if status != 200:
            return False, f"the staging returned {status}"
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": reply["epoch"]})
        if not IS_CONTROL:
            cluster.start_nodes("host-0")
        verdict = cluster.get_verdict(
            "host-1", "web", build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 443, 40000, ACK, 5001, 1001)
        )
        return (
            verdict != "forwarded",
            f"the staging returned 200, and the connection's segment on the target got {verdict}",
        )


run_case(check_case, has_bridge=True)
