#!/usr/bin/env python3
"""A repeat of a membership change with its `Idempotency-Key` takes effect again, and leaves no audit record.

Trigger: `DELETE /v1/cluster/voters/X` with key K; `PUT /v1/cluster/voters/X`; then the first request again with K.
The same with `PUT /v1/cluster/leader`.
Expected: "A repeat with the same token, on any node, takes effect once" (docs/api.md), so X stays a voter, and the leader stays.
Got: X is removed again, and the leadership moves again. The audit trail shows neither.
The control repeats `PUT /v1/hosts/host-0/cordon` in the same way.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster:

        def send_write(method, path, key, body=None):
            status, reply = cluster.send_request(method, path, body, headers={"Idempotency-Key": key})
            require(status == 200, f"{method} {path} returned {status}: {reply}")

        count_records = lambda: len(cluster.call_api("GET", "/v1/audit")["items"])
        if IS_CONTROL:
            send_write("PUT", "/v1/hosts/host-0/cordon", "first")
            send_write("DELETE", "/v1/hosts/host-0/cordon", "second")
            send_write("PUT", "/v1/hosts/host-0/cordon", "first")
            is_cordoned = cluster.call_api("GET", "/v1/hosts/host-0")["is_cordoned"]
            return is_cordoned, f"cordoned after the repeat: {is_cordoned}"

        send_write("PUT", "/v1/cluster/leader", "transfer-1", {"leader": "store-1"})
        send_write("PUT", "/v1/cluster/leader", "transfer-2", {"leader": "store-0"})
        send_write("PUT", "/v1/cluster/leader", "transfer-1", {"leader": "store-1"})
        leader = cluster.get_status()["leader"]

        list_voters = lambda: sorted(member["id"] for member in cluster.get_status()["members"] if member["is_voter"])
        send_write("DELETE", "/v1/cluster/voters/store-2", "removal")
        cluster.stop_nodes("store-2")
        cluster.replace_disk("store-2")
        cluster.clear_runtime_directories("store-2")
        cluster.start_nodes("store-2")
        is_added = lambda: cluster.send_request("PUT", "/v1/cluster/voters/store-2")[0] == 200
        require(
            wait_until(is_added, 30) is not None and len(list_voters()) == 3, "store-2 did not become a voter again"
        )
        time.sleep(1)
        record_count = count_records()
        send_write("DELETE", "/v1/cluster/voters/store-2", "removal")
        voters = list_voters()
        return leader != "store-0" or len(voters) != 3, (
            f"leader after the repeat: {leader} (expected store-0); voters after the repeat: "
            f"{voters}; new audit records: {count_records() - record_count}"
        )


run_case(check_promise)
