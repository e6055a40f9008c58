"""A change of the voters that was not carried out at feature level 2 is confirmed by its repeat at level 3.

Trigger: in a rolling upgrade from 0.2, `PUT /v1/cluster/voters/store-3` gets `state: unknown`, because store-3 is not running.
The last store node is upgraded, store-3 starts, and the request is repeated with its `Idempotency-Key`, as docs/api.md says.
Expected: 200 and store-3 is a voter, or an answer other than 200.
Got: 200, and store-3 is no member.
--control: the repeat is sent before the last store node is upgraded.
Needs $EPOCHWALL_PREVIOUS_BINARY, release 0.2.
"""

import os
import signal

from api_driver import require, run_script
from fault_driver import Cluster, wait_until


def upgrade_store(cluster, store):
    cluster.binary = os.path.abspath(os.environ["EPOCHWALL_BINARY"])
    cluster.stop_nodes(store, signal_number=signal.SIGTERM)
    vars(cluster.connections).clear()
    cluster.start_nodes(store)
    is_ready = lambda: cluster.send_request("GET", "/readyz", store=store)[0] == 200
    require(wait_until(is_ready, 30) is not None, f"{store} is not ready after its upgrade")


def check_repeat(is_control):
    cluster = Cluster(relay_count=0, host_count=1)
    cluster.do_stores_list_pool = True
    cluster.binary = os.path.abspath(os.environ["EPOCHWALL_PREVIOUS_BINARY"])
    with cluster:
        for store in cluster.stores[:2]:
            upgrade_store(cluster, store)
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        path, headers = "/v1/cluster/voters/store-3?timeout_ms=10000", {"Idempotency-Key": "add-store-3"}
        status, reply = cluster.send_request("PUT", path, headers=headers)
        print("first attempt:", status, reply)
        require(reply.get("state") == "unknown" or status == 409, "the first attempt did not fail")
        if not is_control:
            upgrade_store(cluster, "store-2")
            has_level_3 = lambda: cluster.get_status().get("feature_level") == 3
            require(wait_until(has_level_3, 20) is not None, "feature_level did not rise to 3")
        cluster.start_nodes("store-3")
        is_listening = lambda: cluster.send_request("GET", "/healthz", store="store-3")[0] != 0
        require(wait_until(is_listening, 20) is not None, "store-3 did not start")
        status, reply = cluster.send_request("PUT", path, headers=headers)
        print("repeat:", status, reply)
        list_voters = lambda: [member["id"] for member in cluster.get_status()["members"] if member["is_voter"]]
        wait_until(lambda: "store-3" in list_voters(), 3)
        voters = list_voters()
        return status == 200 and "store-3" not in voters, f"the repeat got {status}, and the voters are {voters}"


run_script(check_repeat)
