"""A cutover closes a forwarding source's gate for a target that was stopped throughout the staging, and never had the VM's rules.

Trigger: the target's agent is stopped with SIGTERM, the staging gets 504, and the cutover is requested all the same.
Expected (docs/api.md): while the source forwards, a cutover first waits until the target has the VM's present rules.
Got: the cutover is committed, so no host forwards, and an abort is refused.
`--control` kills the agent with SIGKILL instead.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_case():
    with Cluster(relay_count=0, host_count=2) as cluster:
        path = "/v1/vms/vm/migration"
        cluster.create_vm("vm", "host-0", [build_rule("service", 1000)])
        cluster.stop_nodes("host-1", signal_number=signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        time.sleep(0.3)
        status, reply = cluster.send_request("POST", f"{path}?timeout_ms=1000", {"target": "host-1"})
        require(status == 504, f"the staging got {status}: {reply}")
        body = {"epoch": cluster.call_api("GET", "/v1/vms/vm")["migration"]["epoch"]}
        status = cluster.send_request("POST", f"{path}/cutover?timeout_ms=1000", body)[0]
        is_forwarded = cluster.is_forwarded("host-0", "vm", 1000)
        abort_status = cluster.send_request("POST", f"{path}/abort?timeout_ms=8000", body)[0]
        return (
            not is_forwarded,
            f"the cutover got {status}; the source forwards: {is_forwarded}; the abort got {abort_status}",
        )


run_case(check_case)
