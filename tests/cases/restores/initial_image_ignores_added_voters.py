"""An image from before the first start and two empty disks start a new cluster, although `--stores` names two more voters.

Trigger: the cluster grows from three voters to five, and acknowledges a write. Every node loses power. store-0 returns with
its disk as it was just after `store init`, store-1 and store-2 with empty disks. store-3 and store-4 are still down.
Expected: the three wait for every address in `--stores`, as in any other recovery.
Got: they accept writes as an empty cluster of three.
`--control` takes the image after the first start.
"""

import shutil

from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

OBSERVATION_SECONDS = 25
STORES = [f"store-{index}" for index in range(5)]


class ImagedCluster(StoreCluster):
    def initialize_store(self, *flags, **options):
        super().initialize_store(*flags, **options)
        self.image = shutil.copytree(self.get_data_directory("store-0"), self.directory / "image")


def check_case():
    with ImagedCluster(pool_size=5, store_lists=dict.fromkeys(STORES, STORES)) as cluster:
        image = cluster.copy_disk("store-0") if IS_CONTROL else cluster.image
        cluster.start_nodes(*STORES[3:])
        for store in STORES[3:]:
            cluster.call_api("PUT", f"/v1/cluster/voters/{store}")
        cluster.call_api("PUT", "/v1/policies/acme.before", {"rules": build_rules(1)})

        cluster.stop_nodes(*STORES)
        cluster.clear_runtime_directories(*STORES)
        for store in STORES[:3]:
            cluster.replace_disk(store, image if store == "store-0" else None)
        cluster.forget_connections()
        cluster.start_nodes(*STORES[:3])
        can_write = lambda: (
            cluster.send_request("PUT", "/v1/policies/acme.after?timeout_ms=1000", {"rules": []})[0] == 200
        )
        if wait_until(can_write, OBSERVATION_SECONDS) is None:
            return False, f"the three nodes accepted no write in {OBSERVATION_SECONDS} s"
        status = cluster.send_request("GET", "/v1/policies/acme.before")[0]
        return status == 404, f"the three nodes accept writes, and a read of the acknowledged policy returns {status}"


run_case(check_case)
