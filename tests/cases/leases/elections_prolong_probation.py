"""Each change of the leader starts the 60 s of a host's probation again.

Trigger: host-0 stalls until it is on probation, and is healthy afterwards. The leadership is transferred 30 s and 60 s later.
Expected (docs/leases.md, Probation): the probation ends after 60 s without a delay.
Got: it still holds after 75 s.
`--control` transfers no leadership.
"""

import signal
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

TRANSFER_SECONDS, CHECK_SECONDS = (30, 58), 75


def check_promise():
    with Cluster(relay_count=1, host_count=2, witness_count=3, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        is_on_probation = lambda: "host-0" in cluster.get_status()["lease"].get("probation_hosts", [])
        for index in range(10):
            cluster.signal_nodes(signal.SIGSTOP, "host-0")
            threading.Timer(1.3, cluster.signal_nodes, (signal.SIGCONT, "host-0")).start()
            rules = [build_rule("service", 1000), build_rule("other", 2000 + index)]
            cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": rules})
            time.sleep(0.3)
            if is_on_probation():
                break
        require(is_on_probation(), "host-0 is not on probation")
        time.sleep(1.3)
        start = time.monotonic()
        for seconds in () if IS_CONTROL else TRANSFER_SECONDS:
            time.sleep(start + seconds - time.monotonic())
            leader = cluster.get_status()["leader"]
            cluster.run_client(
                "cluster", "transfer-leadership", next(store for store in cluster.stores if store != leader)
            )
        time.sleep(start + CHECK_SECONDS - time.monotonic())
        cluster.forget_connections()
        has_bug = is_on_probation()
        return (
            has_bug,
            f"{CHECK_SECONDS} s after its last delay, host-0 is {'still' if has_bug else 'no longer'} on probation",
        )


run_case(check_promise)
