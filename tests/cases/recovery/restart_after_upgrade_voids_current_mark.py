"""After a finished upgrade, the restart of a voter's process voids its current mark, and a majority accepts no write.

Trigger: store-0 is upgraded, and all voters reboot, so only store-0 gets the recovery's generation. The other two are upgraded one
at a time; store-1 hears the leader of release 0.4 before store-0. All three are ready. Later store-2 fails, and the process of
store-1 restarts.
Expected (docs/store.md, Returning nodes): store-1 resumes, because its disk matches its mark and a majority with marks answers.
Got: "the high-water mark is void", and no write until store-2 returns. `--control` leaves out the reboot.
`--no-delay` does not pause store-0 to order the answers.
"""

import re
import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.environment import REPOSITORY, get_binary
from driver.errors import require
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

RELEASED_BINARY = str(REPOSITORY / "target/release-9319c84f/epochwall")


class UpgradedCluster(StoreCluster):
    upgraded_stores = ()

    def build_command(self, node):
        return [get_binary() if node in self.upgraded_stores else RELEASED_BINARY, *super().build_command(node)[1:]]

    def upgrade_store(self, store):
        self.upgraded_stores += (store,)
        self.stop_nodes(store, signal_number=signal.SIGTERM)
        self.start_nodes(store)
        require(wait_until(lambda: self.is_ready(store), 30) is not None, f"{store} is not ready")

    def is_writable(self):
        return self.send_request("PUT", "/v1/policies/web?timeout_ms=500", {"rules": []}, timeout=2)[0] == 200

    def wait_for_voters(self):
        is_healthy = lambda: all(map(self.is_ready, self.stores)) and self.is_writable()
        require(wait_until(is_healthy, 40) is not None, f"the cluster is not healthy: {self.get_status()}")

    def move_leader(self, store):
        self.run_client("cluster", "transfer-leadership", store)
        require(wait_until(lambda: self.find_leader() == store, 10) is not None, f"{store} does not lead")


def list_violations():
    cluster = UpgradedCluster(lease_ms=1000)
    cluster.binary = RELEASED_BINARY
    with cluster:
        cluster.wait_for_voters()
        time.sleep(2)
        cluster.upgrade_store("store-0")
        if not IS_CONTROL:
            cluster.reboot_nodes(*cluster.stores)
        cluster.wait_for_voters()
        cluster.move_leader("store-2")
        if "--no-delay" not in sys.argv:
            cluster.signal_nodes(signal.SIGSTOP, "store-0")
        cluster.upgrade_store("store-1")
        cluster.signal_nodes(signal.SIGCONT, "store-0")
        cluster.wait_for_voters()
        cluster.move_leader("store-0")
        cluster.upgrade_store("store-2")
        cluster.wait_for_voters()
        time.sleep(5)
        cluster.stop_nodes("store-2")
        require(wait_until(cluster.is_writable, 10) is not None, "two voters accept no write")
        log_length = len(cluster.read_log("store-1"))
        cluster.stop_nodes("store-1", signal_number=signal.SIGTERM)
        cluster.start_nodes("store-1")
        is_writable = lambda: (
            cluster.send_request("PUT", f"/v1/policies/p{time.time_ns()}?timeout_ms=500", {"rules": []})[0] == 200
        )
        has_resumed = wait_until(is_writable, 25) is not None
        print(re.findall(r"the high-water mark.*", cluster.read_log("store-1")[log_length:]))
        return ["two running voters with current disks accept no write for 25 s"] * (not has_resumed)


run_case(list_violations)
