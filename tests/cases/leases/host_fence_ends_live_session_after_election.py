#!/usr/bin/env python3
"""Trigger: `POST /v1/hosts/{id}/fence` names a healthy host that renews its lease, while the leader has just crashed.
Expected: 409 `host-live`, as at any other time.
Got: 200. The session ends, and the VM's traffic stops until the agent has a new one.
Control: the same request without a leader change.
"""

import threading
import time

from fault_driver import EGRESS, FORWARDED, build_rule
from operator_driver import OperatorCluster, run_script

ATTEMPT_COUNT = 20
PROBE_INTERVAL_S = 0.001


def check_fence(is_control):
    with OperatorCluster(relay_count=2, host_count=1, lease_ms=5000) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.send_probe("host-0", "web", 1000, remote_port=50000)
        drop_times, is_finished = [], threading.Event()

        def record_drops():
            while not is_finished.wait(PROBE_INTERVAL_S):
                if not cluster.is_forwarded("host-0", "web", 1000):
                    drop_times.append(time.monotonic())

        threading.Thread(target=record_drops, daemon=True).start()
        for attempt in range(ATTEMPT_COUNT):
            leader = cluster.get_status()["leader"]
            session = cluster.call_api("GET", "/v1/hosts/host-0")["session"]
            if not is_control:
                cluster.stop_nodes(leader)
            follower = next(store for store in cluster.stores if store != leader)
            status, reply = cluster.send_request("POST", "/v1/hosts/host-0/fence", {"session": session}, store=follower)
            print(f"attempt {attempt}: {status} {reply}")
            if not is_control:
                cluster.start_nodes(leader)
                cluster.wait_until_ready()
            if cluster.call_api("GET", "/v1/hosts/host-0")["session"] != session:
                is_finished.set()
                outage_s = drop_times[-1] - drop_times[0] if drop_times else 0
                is_connection_kept = cluster.send_probe("host-0", "web", 1000, EGRESS, 50000)[0] == FORWARDED
                return [
                    f"attempt {attempt} returned {status} and ended the live session; "
                    f"{len(drop_times)} probes were dropped within {outage_s:.2f} s; the tracked connection is kept: {is_connection_kept}"
                ]
        is_finished.set()
        return []


run_script(check_fence)
