"""Preparing a migration returns 200 without the connection table once the source's session ends during the wait.

Trigger: the source's agent has crashed, and the orchestrator stages the VM with the default timeout, and then cuts over.
    --restart: the agent is started again 1 s after its crash, as systemd does.
Expected (docs/api.md, Writes): staging returns 200 only once the target has merged the connection table.
Got: 200 as soon as the session has ended. The target drops the connection after the cutover.
Control: the source's agent keeps running.
"""

import sys
import threading
import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import ACK, EGRESS, build_handshake, build_tcp_frame
from driver.rules import EGRESS_RULE

HAS_RESTART = "--restart" in sys.argv


def check_staging():
    with DevCluster() as cluster:
        cluster.create_vm("web", "host-0", [EGRESS_RULE])
        handshake = build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, 40000, 443, EGRESS)
        verdicts = cluster.get_verdicts("host-0", "web", handshake, window_size=1)
        require(set(verdicts) == {"forwarded"}, f"the handshake got {verdicts}")
        restart = threading.Timer(1, cluster.start_nodes, ["host-0"])
        if not IS_CONTROL:
            cluster.stop_nodes("host-0")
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
            restart.join() if HAS_RESTART else cluster.start_nodes("host-0")
        time.sleep(3)
        segment = build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 443, 40000, ACK, 5001, 1001)
        verdict = cluster.get_verdict("host-1", "web", segment)
        return (
            verdict != "forwarded",
            f"the staging returned 200 after {duration:.1f} s, and the connection's segment on the target got {verdict}",
        )


run_case(check_staging, has_bridge=True)
