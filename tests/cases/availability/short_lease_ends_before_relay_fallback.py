"""With a lease of 200 ms, the dedicated relays hang while a rule changes. The store nodes' relays are healthy.

Expected: the host drops no permitted packet. Control: the default lease of 5 s."""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule


def check_traffic():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.call_api("PUT", "/v1/cluster/lease", {"duration_ms": 5000 if IS_CONTROL else 200})
        time.sleep(cluster.lease + 1)
        prober = Prober(cluster, "host-0", "vm")
        time.sleep(2)
        if prober.list_drop_times():
            raise RuntimeError("host-0 dropped traffic before the fault")
        cluster.signal_nodes(signal.SIGSTOP, *cluster.relays)
        cluster.call_api("PUT", "/v1/policies/acme.vm", {"rules": [ALLOW_RULE, build_rule("other", 2000)]})
        time.sleep(3)
        prober.stop()
        drop_times = prober.list_drop_times()
        outage = drop_times[-1] - drop_times[0] if drop_times else 0
        return bool(drop_times), f"host-0 dropped {len(drop_times)} permitted packets over {outage * 1000:.0f} ms"


run_case(check_traffic)
