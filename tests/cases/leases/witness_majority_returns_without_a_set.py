"""One of three witnesses is dead, and another reboots in 20 s. Much later the store nodes stop, and two witnesses run.

Expected: the host reaches a majority of the witnesses, and keeps forwarding. Control: the reboot takes 3 s."""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE


def check_traffic():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.stop_nodes("witness-0", "witness-1")
        time.sleep(3 if IS_CONTROL else 20)
        cluster.start_nodes("witness-1")
        time.sleep(15)
        kinds = [(witness_set["kind"], witness_set["state"]) for witness_set in cluster.list_witness_sets()]
        prober = Prober(cluster, "host-0", "vm", interval=0.01)
        cluster.stop_nodes(*cluster.stores)
        time.sleep(2 * cluster.lease)
        prober.stop()
        drop_count = len(prober.list_drop_times())
        return (
            bool(drop_count),
            f"witness sets before the store outage: {kinds}; {drop_count} of {len(prober.samples)} permitted packets were dropped",
        )


run_case(check_traffic)
