"""Preparing a migration returns 200 without the connection table once the source's session ends during the wait.

Trigger: the source's agent has crashed, and the orchestrator stages the VM with the default timeout, and then cuts over.
    --restart: the agent is started again 1 s after its crash, as systemd does.
Expected (docs/api.md, Writes): staging returns 200 only once the target has merged the connection table.
Got: 200 as soon as the session has ended. The target drops the connection after the cutover.
Control: the source's agent keeps running.
"""

import signal
import sys
import threading
import time

from packet_driver import (
    ACK,
    EGRESS,
    EGRESS_RULE,
    PEER_ADDRESS,
    VM_ADDRESS,
    build_handshake,
    build_tcp_frame,
    get_verdict,
    get_verdicts,
    start_configured_cluster,
)
from packets_driver import IS_CONTROL, require, run_check, start_node, stop_node

HAS_RESTART = "--restart" in sys.argv


def check_staging():
    with start_configured_cluster() as cluster:
        cluster.create_vm("web", "host-0", [EGRESS_RULE])
        handshake = build_handshake(VM_ADDRESS, PEER_ADDRESS, 40000, 443, EGRESS)
        verdicts = get_verdicts(cluster, "host-0", "web", handshake, window_size=1)
        require(set(verdicts) == {"forwarded"}, f"the handshake got {verdicts}")
        restart = threading.Timer(1, start_node, (cluster, "host-0"))
        if not IS_CONTROL:
            stop_node(cluster, "host-0", signal.SIGKILL)
            if HAS_RESTART:
                restart.start()
        started_at = time.monotonic()
        status, reply = cluster.send_request("POST", "/v1/vms/web/migration?timeout_ms=15000", {"target": "host-1"})
        duration = time.monotonic() - started_at
        require(status != 0, f"the staging got no response: {reply}")
        if status != 200:
            return False, f"the staging returned {status}"
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": reply["epoch"]})
        if not IS_CONTROL:
            restart.join() if HAS_RESTART else start_node(cluster, "host-0")
        time.sleep(3)
        segment = build_tcp_frame(PEER_ADDRESS, VM_ADDRESS, 443, 40000, ACK, 5001, 1001)
        verdict = get_verdict(cluster, "host-1", "web", segment)
        return (
            verdict != "forwarded",
            f"the staging returned 200 after {duration:.1f} s, and the connection's segment on the target got {verdict}",
        )


run_check(check_staging)
