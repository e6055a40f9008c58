"""A leader whose certificate lacks its name keeps the leadership, because it reaches one more relay than the other voters.

Trigger: the fleet exceeds `--max-hosts`. The leader's certificate lacks the host of its `api-advertise`.
The other voters reach two of three relays, which serve the whole fleet.
Expected (Progress; docs/operations.md, Failures): the leader hands over within seconds, and changes are acknowledged.
Got: it never hands over, and every request fails.
`--control` lets the other voters reach all relays.
"""

import shutil
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

RECOVERY_TIMEOUT_SECONDS = 25


def install_misnamed_certificate(cluster, store):
    directory = cluster.directory / "replacement"
    options = ["--authority-directory", cluster.authority, "--output-directory", directory, "--role", "store"]
    cluster.run_command("certificate", "issue", *options, "--name=store.invalid", store)
    for suffix in (".pem", ".key"):
        shutil.copy(directory / f"{store}{suffix}", cluster.certificates)
    cluster.read_metrics(store)


def check_promise():
    with Cluster(
        host_count=4,
        witness_count=3,
        lease_ms=2000,
        store_flags=["--max-hosts", "1"],
        settle_seconds=1,
        has_metrics=True,
    ) as cluster:
        cluster.create_vm("web", "host-0", [])
        cluster.run_client("cluster", "transfer-leadership", "store-2")
        if not IS_CONTROL:
            links = [(store, "relay-0") for store in ("store-0", "store-1")]
            cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(2)
        statuses = []

        def is_change_acknowledged():
            body = {"rules": [build_rule("service", 2000 + len(statuses))]}
            statuses.append(cluster.send_request("PUT", "/v1/policies/acme.web?timeout_ms=2000", body, "store-0")[0])
            return statuses[-1] == 200

        require(is_change_acknowledged(), f"the first change got {statuses}")
        install_misnamed_certificate(cluster, "store-2")
        time.sleep(3)
        # This closes store-0's established connection to the leader's API.
        cluster.stop_nodes("store-0")
        cluster.start_nodes("store-0")
        cluster.forget_connections()
        elapsed_seconds = wait_until(is_change_acknowledged, RECOVERY_TIMEOUT_SECONDS)
        leaders = [store for store in cluster.stores if cluster.read_metrics(store)["raft_is_leader"]]
        return elapsed_seconds is None, f"{leaders} leads; acknowledged after {elapsed_seconds} s; statuses: {statuses}"


run_case(check_promise)
