#!/usr/bin/env python3
"""Trigger: the store's disks lose the entries that added three witnesses and a host. That site is cut off, and keeps running.
The store stops with `history-stopped`, and the operator starts a new history with --from-data-directory, and a
mistaken --confirm-stopped. A reachable host holds a current record of the lost witness set.
Expected: "A record shows a witness set that was in use after the source: the store is suspended" (docs/store.md).
Got: the store serves writes. It acknowledges a revocation while the cut-off host forwards under the revoked rule, and two hosts
forward for one VM (P1, P2, P3).
Control: the new history starts from a backup of the same state, and stays suspended.
"""

import shutil
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until


def find_dedicated_set(cluster):
    sets = cluster.get_status().get("lease", {}).get("witness_sets", [])
    return next((item["id"] for item in sets if item["kind"] == "dedicated"), None)


def check_new_history():
    with Cluster(
        relay_count=1, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000), build_rule("revoked", 1001)])
        remote_witnesses = [f"witness-{index}" for index in range(3)]
        cluster.issue_certificates("witness", *remote_witnesses)
        cluster.issue_certificates("agent", "host-1")
        time.sleep(3)
        backup = cluster.take_backup("same-state.backup")
        images = {store: cluster.copy_disk(store) for store in cluster.stores}

        cluster.start_nodes(*remote_witnesses)
        cluster.set_witness_slots(remote_witnesses)
        if wait_until(lambda: find_dedicated_set(cluster), 20) is None:
            raise RuntimeError("the witness set was not installed")
        print("id of the lost witness set:", find_dedicated_set(cluster))
        cluster.start_nodes("host-1")
        cluster.wait_until_ready(live_host_count=2)
        cluster.migrate_vm("web", "host-1")

        cluster.isolate_nodes("host-1", *remote_witnesses)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        for store, image in images.items():
            cluster.replace_disk(store, image)
        cluster.start_nodes(*cluster.stores)
        if wait_until(lambda: "has stopped" in (cluster.get_status().get("suspension") or ""), 40) is None:
            raise RuntimeError(f"the store did not stop: {cluster.get_status()}")
        # An operator's first attempt at a repair. Like every restart and election, it lengthens the stopped log.
        cluster.stop_nodes(*cluster.stores)
        cluster.start_nodes(*cluster.stores)
        time.sleep(5)
        print("revision of the stopped store:", cluster.get_status().get("revision"))

        cluster.stop_nodes(*cluster.stores)
        old_directory = shutil.move(cluster.get_data_directory("store-0"), cluster.directory / "old")
        cluster.start_new_history(
            *(
                ("--from-backup", backup)
                if IS_CONTROL
                else ("--from-data-directory", old_directory, "--confirm-other-disks-lost")
            ),
            "--confirm-stopped",
            "--resume-with-old-rules",
        )
        wait_until(lambda: cluster.get_status().get("live_host_count"), 45)
        print("suspension:", cluster.get_status().get("suspension"))
        status, reply = cluster.send_request("PATCH", "/v1/policies/acme.web?timeout_ms=5000", {"remove": ["revoked"]})
        print(f"the revocation returns {status} {reply.get('state') or reply.get('type')}")
        if not cluster.is_forwarded("host-1", "web", 1000):
            print("host-1 has lost its lease")
            return []
        violations = ["host-0 and host-1 both forward for the VM"] * cluster.is_forwarded("host-0", "web", 1000)
        if status == 200 and (duration := cluster.measure_forwarding("host-1", "web", 1001, 15)):
            violations.append(f"host-1 forwards under the revoked rule {duration:.0f} s after the acknowledgement")
        return violations


run_case(check_new_history)
