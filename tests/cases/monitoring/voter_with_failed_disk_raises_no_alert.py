#!/usr/bin/env python3
"""A follower whose disk stores nothing raises no alert about itself, although the store tolerates no further failure.

Trigger: the follower's disk is full, and it is started again 100 ms after each exit, as epochwall-store.service does.
--stalled: its `fdatasync` calls block instead. Needs strace and promtool.
Expected (packaging/alerts.yml, "the store tolerates one failure fewer"; docs/metrics.md): an alert fires in most of the last 40
of 100 scrapes, which are replayed 15 s apart. EpochwallLeaderUnstable does not fire, because no election is held.
Got: no alert fires. Scrapes between two exits reset every `for`. The stalled follower also passes `/readyz`.
--control: the disk works, and no alert fires.
"""

import contextlib
import os
import sys
import threading
import time

from driver.alerts import count_firing_evaluations, record_scrapes
from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import build_rules
from driver.store_cluster import TmpfsCluster

SCRAPE_COUNT, EVALUATION_COUNT, RESTART_DELAY_SECONDS = 100, 40, 0.1
ELECTION_ALERT = "EpochwallLeaderUnstable"


class SmallDiskCluster(TmpfsCluster):
    disk_size = "200M"


def fill_disk(directory):
    with contextlib.suppress(OSError), open(directory / "filler", "wb", buffering=0) as filler:
        while True:
            filler.write(bytes(1 << 20))


def restart_after_exits(cluster, store, stop_event):
    while not stop_event.wait(0.005):
        if not cluster.is_running(store):
            time.sleep(RESTART_DELAY_SECONDS)
            cluster.start_nodes(store)


def write_large_policies(cluster, leader, indexes):
    """Each policy takes about 1 MB of the log."""
    for index in indexes:
        rules = [{**rule, "description": os.urandom(500).hex()} for rule in build_rules(1000)]
        cluster.call_api("PUT", f"/v1/policies/acme.p{index}", {"rules": rules}, leader)


def write_small_changes(cluster, leader, stop_event):
    port = 1000
    while not stop_event.wait(0.1):
        port += 1
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": build_rules(10, port)}, leader)


def list_violations():
    with SmallDiskCluster(has_metrics=True, store_flags=["--witnesses", "0"]) as cluster:
        leader = cluster.find_leader()
        follower = next(store for store in cluster.stores if store != leader)
        write_large_policies(cluster, leader, range(20))
        term, tracer = cluster.get_raft_metrics(leader)["term"], None
        if "--stalled" in sys.argv and not IS_CONTROL:
            tracer = cluster.delay_log_syncs(follower, 600_000)
        elif not IS_CONTROL:
            fill_disk(cluster.get_data_directory(follower))
        write_large_policies(cluster, leader, range(20, 70))
        stop_event = threading.Event()
        threads = [
            threading.Thread(target=restart_after_exits, args=(cluster, follower, stop_event), daemon=True),
            threading.Thread(target=write_small_changes, args=(cluster, leader, stop_event), daemon=True),
        ]
        for thread in threads:
            thread.start()
        scrapes = record_scrapes(cluster, cluster.stores, SCRAPE_COUNT, 0.21)
        stop_event.set()
        for thread in threads:
            thread.join()
        require(cluster.get_raft_metrics(leader)["term"] == term, "an election was held")
        print("up:", "".join(str(scrape[f'up{{job="epochwall-store",instance="{follower}"}}']) for scrape in scrapes))
        print("starts:", cluster.read_log(follower).count("starting"), "ready:", cluster.is_ready(follower))
        print("last_index:", {store: cluster.get_raft_metrics(store).get("last_index") for store in cluster.stores})
        # The impact: the documented restart of another voter stops all writes.
        cluster.stop_nodes(next(store for store in cluster.stores if store not in (leader, follower)))
        status = cluster.send_request("PUT", "/v1/policies/acme.last?timeout_ms=3000", {"rules": []}, leader)[0]
        require((status == 200) == IS_CONTROL, f"a write without the third voter returned {status}")
        if tracer:
            tracer.kill()
    counts = count_firing_evaluations(scrapes, EVALUATION_COUNT)
    print(f"firing evaluations of {EVALUATION_COUNT}:", counts)
    violations = [f"{ELECTION_ALERT} fires without an election"] * (counts.pop(ELECTION_ALERT, 0) > 0)
    if IS_CONTROL:
        return violations + [f"{alert} fires" for alert in counts]
    is_reported = any(count > EVALUATION_COUNT / 2 for count in counts.values())
    return violations + [f"no alert reports {follower}, without which a write got {status}"] * (not is_reported)


run_case(list_violations)
