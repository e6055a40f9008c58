"""The relays hang, one rule changes, and the store nodes stop 0.6 s later. The host and the witnesses stay healthy.

Expected: a VM that the change does not touch keeps forwarding. Control: the store nodes stop right after the commit."""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule


def check_traffic():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        for vm in ("changed", "unrelated"):
            cluster.create_vm(vm, "host-0", [ALLOW_RULE])
        prober = Prober(cluster, "host-0", "unrelated", interval=0.01)
        cluster.signal_nodes(signal.SIGSTOP, *cluster.relays)
        status, reply = cluster.send_request(
            "PUT", "/v1/policies/acme.changed?wait=false", {"rules": [ALLOW_RULE, build_rule("other", 2000)]}
        )
        time.sleep(0 if IS_CONTROL else 0.6)
        cluster.stop_nodes(*cluster.stores, *cluster.relays)
        if status != 202:
            raise RuntimeError(f"the change returned {status}: {reply}")
        time.sleep(3 * cluster.lease)
        prober.stop()
        drop_times = prober.list_drop_times()
        outage = drop_times[-1] - drop_times[0] if drop_times else 0
        return (
            bool(drop_times),
            f"the unrelated VM lost {len(drop_times)} permitted packets over {outage:.1f} s; last verdict {prober.samples[-1][1]}",
        )


run_case(check_traffic)
