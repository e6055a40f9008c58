#!/usr/bin/env python3
"""A cutover during continuous edits closes the source's gate before the target has the rules.

Trigger: the target is 200 ms from the store nodes and relays, the VM's rules change continuously, and the target loses
those nodes as soon as the cutover is committed.
Expected (P6, docs/api.md): the cutover succeeds, and the target forwards on its handoff.
Got: no host forwards until the target reaches the store again.
--control: the rules do not change.
"""

import itertools
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.delay import DelayNetwork
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule

ROUND_TRIP = 0.2


def run_changes(cluster, stop_event):
    for port in itertools.count(2000):
        if stop_event.wait(0.01):
            return
        body = {"rules": [ALLOW_RULE, build_rule("other", port)]}
        cluster.send_request("PUT", "/v1/policies/acme.vm?wait=false", body)


def check_cutover():
    network = DelayNetwork()
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        servers = [*cluster.stores, *cluster.relays]
        network.set_round_trip(["host-1"], servers, ROUND_TRIP)
        body = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
        stop_event = threading.Event()
        writer = threading.Thread(target=run_changes, args=(cluster, stop_event), daemon=True)
        writer.start()
        if IS_CONTROL:
            stop_event.set()
        time.sleep(1)
        started_at = time.monotonic()
        status, reply = cluster.send_request("POST", "/v1/vms/vm/migration/cutover?wait=false", body)
        duration = time.monotonic() - started_at
        cluster.block_links([(server, "host-1") for server in servers])
        stop_event.set()
        writer.join()
        require(status in (202, 504), f"the cutover got {status}: {reply}")
        time.sleep(0.5)
        hosts = [host for host in ("host-0", "host-1") if cluster.is_forwarded(host, "vm", ALLOWED_PORT)]
        return hosts != ["host-1"], f"the cutover got {status} after {duration:.1f} s; forwarding hosts: {hosts}"


run_case(check_cutover)
