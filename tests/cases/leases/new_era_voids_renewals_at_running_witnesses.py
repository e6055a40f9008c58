"""The store nodes lose power and return, while the dedicated witnesses cannot yet reach them. The host reaches every node.

Expected: the witnesses, which kept running, renew the lease. Control: the same partition, and the store nodes stay down."""

import itertools
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE
from driver.waiting import wait_until


def check_traffic():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        prober = Prober(cluster, "host-0", "vm", interval=0.01)
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        links = list(itertools.product(cluster.witnesses, cluster.stores))
        cluster.block_links(links + [link[::-1] for link in links])
        if not IS_CONTROL:
            cluster.start_nodes(*cluster.stores)
            if wait_until(lambda: cluster.get_status().get("suspension"), 20) is None:
                raise RuntimeError("the store did not recover")
        time.sleep(3 * cluster.lease)
        prober.stop()
        drop_times = prober.list_drop_times()
        outage = drop_times[-1] - drop_times[0] if drop_times else 0
        return (
            bool(drop_times),
            f"host-0 dropped {len(drop_times)} permitted packets over {outage:.1f} s; last verdict {prober.samples[-1][1]}",
        )


run_case(check_traffic)
