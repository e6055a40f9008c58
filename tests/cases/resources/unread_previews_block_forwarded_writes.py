#!/usr/bin/env python3
"""One tenant's unread previews block the answer to every write that a follower forwards.

Trigger: the tenant `slow` has 100 VMs with 128 connections each, so a preview has about 2.3 MB. On one HTTP/2 connection to a
follower, with the protocol's default windows, it asks for 4 previews, within its rate limit, and then stops reading, as a
suspended or hung client does. There is no fault in the cluster.
Expected (docs/api.md, Writes: a write is answered by its `timeout_ms`; Limits: unread responses count against their own tenant):
writes of another tenant and of the operator through that follower are answered at once. The store may refuse the previews, or
close that connection.
Got: those writes are committed and enforced, but no response body arrives, not even after their `timeout_ms`, until the slow
client disconnects. The follower's /readyz stays 200. The unread previews hold the whole flow control window of the one
connection on which the follower forwards every small write.
--control: the client reads each preview.
--slow-reader: the client keeps reading, at about 30 KB/s.
--waiters: no previews. An orchestrator has 68,000 requests on two connections wait for a change that a failed host blocks, which
is half of what a node allows (1,000 with --control). They take every stream of that connection, and the writes get 504.
Options: --previews N.
"""

import argparse
import threading
import time

from driver.case import run_case
from driver.errors import require
from driver.load import LoadCluster, open_connections
from driver.overload import Http2Client
from driver.rules import BASE_RULE, TRACKED_RULE, build_rule

VM_COUNT, CONNECTIONS_PER_VM = 100, 128
PREVIEW = "POST", "/v1/policies/slow.main/preview", {"remove": ["tracked"]}
CLIENT_TIMEOUT_SECONDS = 10


def parse_options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--slow-reader", action="store_true")
    parser.add_argument("--waiters", action="store_true")
    parser.add_argument("--previews", type=int, default=4)
    return parser.parse_args()


def create_slow_tenant(cluster):
    token = cluster.create_tenant("slow", ["host-1"] * VM_COUNT, [TRACKED_RULE])
    cluster.wait_for_gate("host-1", f"slow-{VM_COUNT - 1}")
    for index in range(VM_COUNT):
        open_connections(cluster, "host-1", f"slow-{index}", CONNECTIONS_PER_VM)
    status, _, reply = cluster.time_request(*PREVIEW, token=token)
    require(status == 200, f"the preview returned {status}: {reply[:200]}")
    print(f"a preview has {len(reply)} bytes", flush=True)
    return token


def time_write(cluster, store, port, token=None):
    """Returns (status, seconds). Status 0 means that no complete response arrived."""
    path, body = "/v1/policies/neighbor.main?timeout_ms=2000", {"rules": [BASE_RULE, build_rule("changing", port)]}
    status, _, seconds = cluster.send_timed_request(
        "PUT", path, body, store=store, token=token, timeout=CLIENT_TIMEOUT_SECONDS
    )
    return status, round(seconds, 3)


def send_previews(cluster, follower, options):
    client = Http2Client(cluster, follower, create_slow_tenant(cluster))
    for _ in range(options.previews):
        time.sleep(0.3)
        client.send_request(*PREVIEW)
        if options.control:
            require(client.read_responses(1, timeout=10) == 1, "a preview was not answered")
    return [client]


def send_waiters(cluster, follower, options):
    cluster.create_tenant("blocked", ["host-1"])
    token = cluster.create_token("scheduler", "orchestrator")
    cluster.stop_nodes("host-1", *cluster.list_nodes("witness")[:2])
    status, reply = cluster.send_request("PUT", "/v1/policies/blocked.main?wait=false", {"rules": []})
    require(status == 202, f"the change for the failed host returned {status}: {reply}")
    clients, path = [Http2Client(cluster, follower, token) for _ in range(2)], f"/v1/changes/{reply['revision']}"
    for client in clients:
        request_count = 500 if options.control else 34_000
        client.socket.sendall(b"".join(client.encode_request("GET", path) for _ in range(request_count)))
    return clients


def check_case():
    options = parse_options()
    with LoadCluster() as cluster:
        follower = next(store for store in cluster.stores if store != cluster.leader)
        neighbor_token = cluster.create_tenant("neighbor", ["host-0"])
        require(time_write(cluster, follower, 1, neighbor_token)[0] == 200, "a write fails before the trigger")
        clients = (send_waiters if options.waiters else send_previews)(cluster, follower, options)
        is_finished = threading.Event()
        reader = threading.Thread(target=clients[0].read_slowly, args=[is_finished], daemon=True)
        if options.slow_reader:
            reader.start()
        time.sleep(2)
        results = {
            "another tenant": time_write(cluster, follower, 2, neighbor_token),
            "the operator": time_write(cluster, follower, 3),
        }
        print(f"the same write on the leader: {time_write(cluster, cluster.leader, 4, neighbor_token)}")
        print(f"/readyz of the follower: {cluster.send_request('GET', '/readyz', store=follower)[0]}")
        is_finished.set()
        if options.slow_reader:
            reader.join()
        for client in clients:
            client.close()
        time.sleep(1)
        print(
            f"through the follower, after the client's disconnection: {time_write(cluster, follower, 5, neighbor_token)}"
        )
        has_bug = any(status != 200 or seconds > 1 for status, seconds in results.values())
        return has_bug, f"(status, seconds) of writes through the follower, where 0 is no complete response: {results}"


run_case(check_case)
