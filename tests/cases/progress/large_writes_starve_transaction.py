#!/usr/bin/env python3
"""A transaction never commits while two of its sets are each replaced continuously.

Trigger: two clients for each of two sets replace them in a loop. A transaction patches both sets.
Expected (docs/promises.md, Progress): the transaction commits after the writes that were before it, as in release 0.4.
--control: only one of the sets is replaced.
"""

import json
import random
import sys
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule

SETS, WRITER_COUNT = ["acme.a", "acme.b"], 1 if "--single-writer" in sys.argv else 2


def build_body():
    numbers = random.sample(range(1 << 23), 50_000)
    return json.dumps({"addresses": [f"11.{n >> 15}.{n >> 7 & 255}.{n % 128 * 2}" for n in numbers]}).encode()


def check_case():
    with Cluster(relay_count=1, host_count=1) as cluster:
        for name in SETS:
            cluster.call_api("PUT", f"/v1/address-sets/{name}", {"addresses": []})
        cluster.create_vm("vm", "host-0", [build_rule(name[-1], 22, source_set=name) for name in SETS])
        leader, stop_event, durations = cluster.find_leader(), threading.Event(), []

        def replace_set(name, bodies):
            while not stop_event.is_set():
                bodies.reverse()
                durations.append(
                    cluster.send_timed_request("PUT", f"/v1/address-sets/{name}", bodies[0], store=leader)[2]
                )

        jobs = [(name, [build_body(), build_body()]) for name in SETS[: 1 if IS_CONTROL else 2] * WRITER_COUNT]
        for job in jobs:
            threading.Thread(target=replace_set, args=job, daemon=True).start()
        time.sleep(1)
        results = []
        for index in range(3):
            body = {"add": [f"192.0.2.{2 * index}"]}
            writes = [{"method": "PATCH", "path": f"/v1/address-sets/{name}", "body": body} for name in SETS]
            status, _, seconds = cluster.send_timed_request(
                "POST", "/v1/transactions?timeout_ms=8000", {"writes": writes}, store=leader
            )
            results.append((status, round(seconds, 2)))
        stop_event.set()
        summary = f"transactions: {results}; {len(durations)} replacements took at most {max(durations):.2f} s"
        return any(status != 200 for status, _ in results), summary


run_case(check_case)
