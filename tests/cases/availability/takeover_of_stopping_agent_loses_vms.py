#!/usr/bin/env python3
"""An agent that takes over from a stopping agent inherits a live session without VMs, and never opens a gate.

Trigger: the store nodes are down for under 2 s. Meanwhile the agent gets SIGTERM, and 0.3 s later its replacement starts
with --take-over. The old process is still waiting for its session to end.
Expected: the gate reopens once the store is back, whether the new agent takes over or opens a session of its own.
Got: the new agent keeps the session and its lease, but has no VM, and the leader never sends its state again. All
traffic is dropped after 30 s, while `host get` shows a live host with no closed gate, and rule changes return 200.
--control starts the replacement after the old process has exited.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.waiting import wait_until

TIMEOUT_SECONDS = 30


def take_over_stopping_agent():
    with Cluster(relay_count=2, host_count=1, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.stop_nodes(*cluster.stores)
        predecessor = cluster.processes["host-0"]
        predecessor.send_signal(signal.SIGTERM)
        predecessor.wait() if IS_CONTROL else time.sleep(0.3)
        cluster.start_nodes("host-0", flags=["--take-over"])
        predecessor.wait()
        cluster.start_nodes(*cluster.stores)
        time.sleep(1)
        # A fix may refuse the takeover. A supervisor then starts the agent again.
        if cluster.processes["host-0"].poll() is not None:
            cluster.start_nodes("host-0", flags=["--take-over"])
        seconds = wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), TIMEOUT_SECONDS)
        if seconds is not None:
            return False, f"the gate reopened within {seconds + 1:.1f} s of the store's restart"
        change = cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("other", 2000)]})
        host = cluster.get_host("host-0")
        print(cluster.get_agent_status("host-0"))
        return True, (
            f"the gate is closed after {TIMEOUT_SECONDS} s; a rule change is {change['state']}, and then the host forwards: "
            f"{cluster.is_forwarded('host-0', 'vm', ALLOWED_PORT)}; the API shows state={host['state']}, "
            f"vm_count={host['vm_count']}, closed_gate_count={host['closed_gate_count']}"
        )


run_case(take_over_stopping_agent)
