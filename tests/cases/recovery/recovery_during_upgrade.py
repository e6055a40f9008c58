"""A power loss before the feature level rises to 4 needs the recovery of release 0.3, which distrusts the end of the log.

Trigger: one follower runs release 0.3 ($EPOCHWALL_0_3_BINARY). The followers lose power, and the leader appends three edits
of a policy and a staging on a stopped host, and loses power too. All return with their disks, and the follower is upgraded.
Expected: the last edit has a new version, and a rollback to the one before it is refused. The staging gets 504 until its target is
ready, and then 410. Its repeat keeps its result after the cutover, and the level rises.
"""

import concurrent.futures
import os
import re
import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

# The leader takes writes for half of this time after its followers have stopped.
STORE_FLAGS = ["--election-timeout-ms", "2000"]
POLICY_PATH, MIGRATION_PATH = "/v1/policies/acme.unused", "/v1/vms/web/migration"


class UpgradingCluster(Cluster):
    previous_nodes = ("store-2",)

    def initialize_store(self, *flags):
        binary, self.binary = self.binary, os.environ["EPOCHWALL_0_3_BINARY"]
        super().initialize_store(*flags)
        self.binary = binary
        # The proof that release 0.3 leaves is empty, like a used one.
        (self.get_data_directory("store-0") / "confirm-first-start").touch()

    def build_command(self, node):
        binary, *arguments = super().build_command(node)
        return [os.environ["EPOCHWALL_0_3_BINARY"] if node in self.previous_nodes else binary, *arguments]


def check_promise():
    with UpgradingCluster(
        relay_count=0, host_count=2, lease_ms=2000, store_flags=[*(STORE_FLAGS), "--witnesses", "0"], settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.run_client("cluster", "transfer-leadership", "store-0")
        require(cluster.get_status()["feature_level"] == 3, "the feature level is not 3")
        time.sleep(1)
        cluster.stop_nodes("host-1", "store-1", "store-2")
        writes = [("PUT", POLICY_PATH, {"rules": [build_rule("service", port)]}) for port in (1, 2, 3)]
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            for method, path, body in [*writes, ("POST", MIGRATION_PATH, {"target": "host-1"})]:
                pool.submit(cluster.send_request, method, f"{path}?timeout_ms=500", body, "store-0")
                time.sleep(0.1)
        cluster.stop_nodes("store-0")
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.forget_connections()
        cluster.previous_nodes = ()
        cluster.start_nodes(*cluster.stores)
        # A log of release 0.3 has no witness slots, so the operator attests that no other witness runs.
        find_set = lambda: re.search(r"slots were fixed.*fence-witnesses (\d+)", str(cluster.get_status()))
        require(wait_until(find_set, 30) is not None, "the store asks for no attestation")
        cluster.run_client(
            "cluster", "fence-witnesses", find_set()[1], "--confirm-stopped", "--confirm-images-destroyed"
        )
        cluster.wait_until_ready(live_host_count=1)
        migration = cluster.call_api("GET", "/v1/vms/web")["migration"]
        require(migration, "the staging did not survive")
        epoch, version = migration["epoch"], cluster.call_api("GET", POLICY_PATH)["version"]
        get_status = lambda revision: cluster.send_request("GET", f"/v1/changes/{revision}?timeout_ms=2000")[0]
        body = {"target": "host-1", "expected_epoch": epoch}
        send_staging = lambda: cluster.send_request("POST", MIGRATION_PATH, body, headers={"Idempotency-Key": "key"})[0]
        second_version = cluster.call_api("GET", f"{POLICY_PATH}/history")["versions"][1]["version"]
        statuses = [get_status(version), get_status(epoch)]
        statuses.append(cluster.send_request("POST", f"{POLICY_PATH}/rollback", {"version": second_version})[0])
        cluster.start_nodes("host-1")
        statuses += [send_staging(), get_status(epoch)]
        exit_code = cluster.run_cli("vm", "migrate", "web", "--to", "host-1", "--hook", "/bin/true").returncode
        statuses.append(send_staging())
        is_upgraded = wait_until(lambda: cluster.get_status()["feature_level"] == 5, 10) is not None
        is_correct = statuses == [200, 504, 404, 200, 410, 200] and version > epoch and exit_code == 0 and is_upgraded
        return not is_correct, f"{statuses=}, {version=}, {epoch=}, {exit_code=}, {is_upgraded=}"


run_case(check_promise)
