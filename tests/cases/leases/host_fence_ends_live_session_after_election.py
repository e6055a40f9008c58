#!/usr/bin/env python3
"""Trigger: `POST /v1/hosts/{id}/fence` names a healthy host that renews its lease, while the leader has just crashed.
Expected: 409 `host-live`, as at any other time.
Got: 200. The session ends, and the VM's traffic stops until the agent has a new one.
Control: the same request without a leader change.
"""

import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import build_rule

ATTEMPT_COUNT = 20
PROBE_INTERVAL_S = 0.001


def check_fence():
    with Cluster(relay_count=2, host_count=1, witness_count=3, settle_seconds=1) as cluster:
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
            if not IS_CONTROL:
                cluster.stop_nodes(leader)
            follower = next(store for store in cluster.stores if store != leader)
            status, reply = cluster.send_request("POST", "/v1/hosts/host-0/fence", {"session": session}, store=follower)
            print(f"attempt {attempt}: {status} {reply}")
            if not IS_CONTROL:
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


run_case(check_fence)
