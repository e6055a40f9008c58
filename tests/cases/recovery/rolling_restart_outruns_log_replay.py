"""A rolling restart by the manual stops the store and all traffic, because `/readyz` ignores the log replay.

Trigger: three voters with default settings hold 600,000 VMs whose policies name groups, loaded since the last snapshot
(49 MB of log; the threshold is 128 MiB). The operator restarts one node at a time with SIGTERM, and waits for its
`/readyz`, as "Restart or upgrade" says. There is no fault.
Expected (docs/operations.md, P6): the store keeps serving, and the host keeps forwarding.
Got: `/readyz` succeeds while `raft_applied_index` is 0. Leadership goes to a node that is still replaying its log, and no
request is served until the replay ends. The restarted witnesses cannot register meanwhile, so the host loses its lease.
`--control` also waits after each restart until the node has applied its log.
"""

import signal
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.rules import build_rule
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

TENANT_COUNT, BULK_COUNT, BULK_VM_COUNT = 20000, 60, 10000
MAX_OUTAGE_SECONDS = 3


def load_fleet(cluster, leader):
    build_policy = lambda tenant: {
        "id": f"t{tenant}.web",
        "rules": [{**build_rule("peers", 80), "source_group": f"t{tenant}.web"}],
    }
    cluster.call_api("POST", "/v1/bulk", {"policies": list(map(build_policy, range(TENANT_COUNT)))}, leader)
    for bulk in range(BULK_COUNT):
        tenants = [f"t{(bulk * BULK_VM_COUNT + index) % TENANT_COUNT}" for index in range(BULK_VM_COUNT)]
        vms = [
            {
                "id": f"vm-{bulk}-{index}",
                "tenant": tenant,
                "policies": [f"{tenant}.web"],
                "addresses": [f"10.{bulk}.{index >> 8}.{index & 255}"],
            }
            for index, tenant in enumerate(tenants)
        ]
        cluster.call_api("POST", "/v1/bulk", {"vms": vms}, leader)


def check_case():
    with StoreCluster(host_count=1) as cluster:
        load_fleet(cluster, cluster.find_leader())
        cluster.create_vm("probe", "host-0", [build_rule("allow", 1000)])
        time.sleep(2)
        is_done, outages = threading.Event(), {}

        def measure_outage(name, is_available):
            last_success, outages[name] = time.monotonic(), 0
            while not is_done.is_set():
                is_success = is_available()
                outages[name] = max(outages[name], time.monotonic() - last_success)
                last_success = time.monotonic() if is_success else last_success
                time.sleep(0.05)

        def can_read():
            path = "/v1/policies/acme.probe?timeout_ms=300"
            return any(cluster.send_request("GET", path, store=store, timeout=1)[0] == 200 for store in cluster.stores)

        def has_applied_log(store):
            metrics = cluster.get_raft_metrics(store)
            return metrics and metrics["applied_index"] == metrics["last_index"]

        checks = {"reads": can_read, "traffic": lambda: cluster.is_forwarded("host-0", "probe", 1000)}
        threads = [threading.Thread(target=measure_outage, args=item, daemon=True) for item in checks.items()]
        [thread.start() for thread in threads]
        for store in cluster.stores:
            cluster.stop_nodes(store, signal_number=signal.SIGTERM)
            cluster.start_nodes(store)
            seconds = wait_until(lambda: cluster.is_ready(store), 60)
            if seconds is None:
                raise RuntimeError(f"{store} was not ready within 60 s")
            metrics = cluster.get_raft_metrics(store)
            print(
                f"{store}: ready after {seconds:.1f} s, applied index {metrics['applied_index']} of {metrics['last_index']}"
            )
            if IS_CONTROL:
                wait_until(lambda: has_applied_log(store), 60)
            time.sleep(1)
        wait_until(lambda: all(map(has_applied_log, cluster.stores)) and all(check() for check in checks.values()), 60)
        time.sleep(0.5)
        is_done.set()
        [thread.join() for thread in threads]
        message = f"longest time without a read {outages['reads']:.1f} s, without traffic {outages['traffic']:.1f} s"
        return max(outages.values()) > MAX_OUTAGE_SECONDS, message


run_case(check_case)
