#!/usr/bin/env python3
"""Trigger: `api-advertise` is given as HOST:PORT, like `advertise` and every other address key. Step 4 of "Install" in
docs/operations.md asks for both keys and shows no value; only `--help` says URL.
Expected (docs/operations.md, docs/api.md): the node refuses the value at its start, or followers forward requests.
Got: all nodes start and are ready, and each follower answers 503 "a majority of the store's voters must run".
Control: the value starts with https://.
"""

import signal
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster


def check_forwarding():
    with Cluster(
        relay_count=0, host_count=0, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"], has_metrics=True
    ) as cluster:
        for store in cluster.stores:
            cluster.stop_nodes(store, signal_number=signal.SIGTERM)
            cluster.start_nodes(
                store, flags=["--api-advertise", f"{'https://' * IS_CONTROL}{get_address(store)}:{CLIENT_PORT}"]
            )
            time.sleep(2)
            if cluster.processes[store].poll() is not None:
                return []
        cluster.forget_connections()
        violations = []
        for store in cluster.stores:
            status, reply = cluster.send_request("GET", "/v1/vms?timeout_ms=3000", store=store)
            readiness = cluster.fetch_monitoring(store, "/readyz")[0]
            print(
                store,
                status,
                reply,
                *[line for line in cluster.read_log(store).splitlines() if "INFO" not in line][-1:],
            )
            violations += [f"{store} answers {status} while /readyz is {readiness}"] * (status != 200)
        return violations


run_case(check_forwarding)
