"""While one follower's disk is slow and clients write, a dead witness is never replaced by a running spare.

Trigger: every voter runs and is ready, and each `fdatasync` of the follower store-2 takes 400 ms. A client writes 20 times a
second. One of three witnesses stops, and the operator gives its slot to a spare. Later a second witness stops, and then the store.
Expected (docs/leases.md): the spare replaces the first witness once every voter has stored the change, so a majority
of the set survives the second failure, and traffic survives the store's outage.
Got: no set is installed while the writes last, and the host drops all traffic.
`--control` leaves the disk fast.
--slower, --slowest: each `fdatasync` takes 2 s, or 4 s.
"""

import sys
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import WITNESSES, Cluster
from driver.rules import ALLOW_RULE, build_rule
from driver.waiting import wait_until

SYNC_DELAY_MS = 4000 if "--slowest" in sys.argv else 2000 if "--slower" in sys.argv else 400
REPLACEMENT_TIMEOUT_SECONDS = 30
SPARE = "witness-3"


def list_members(cluster):
    sets = cluster.call_api("GET", "/v1/cluster")["lease"]["witness_sets"]
    current_sets = [item for item in sets if (item["kind"], item["state"]) == ("dedicated", "current")]
    return [member["id"] for item in current_sets for member in item["members"]]


def check_case():
    with Cluster(relay_count=2, host_count=1, witness_count=3, spare_store_count=0, lease_ms=2000) as cluster:
        cluster.call_api("PUT", "/v1/cluster/leader", {"leader": "store-0"})
        cluster.create_vm("web", "host-0", [ALLOW_RULE])
        cluster.issue_certificates("witness", SPARE)
        cluster.start_nodes(SPARE)
        time.sleep(2)
        if list_members(cluster) != WITNESSES:
            raise RuntimeError(f"the set is {list_members(cluster)}; expected {WITNESSES}")
        tracer = None if IS_CONTROL else cluster.delay_log_syncs("store-2", SYNC_DELAY_MS)
        is_done = threading.Event()

        def write_policies():
            while not is_done.wait(0.05):
                rules = [build_rule(f"r{time.monotonic_ns()}", 1000)]
                cluster.send_request("PUT", "/v1/policies/acme.load", {"rules": rules}, timeout=2)

        threading.Thread(target=write_policies, daemon=True).start()
        time.sleep(1)
        cluster.stop_nodes(WITNESSES[0])
        cluster.set_witness_slots([*WITNESSES[1:], SPARE])
        seconds = wait_until(lambda: SPARE in list_members(cluster), REPLACEMENT_TIMEOUT_SECONDS, 0.2)
        statuses = [cluster.send_request("GET", "/readyz", store=store)[0] for store in cluster.stores]
        print(f"seconds until the replacement: {seconds}; members: {list_members(cluster)}; /readyz: {statuses}")
        is_done.set()
        time.sleep(0 if seconds is None else 1)
        cluster.stop_nodes(WITNESSES[1], *cluster.stores)
        if tracer:
            tracer.terminate()
        dropped_seconds = cluster.measure_drops("host-0", "web", 3 * cluster.lease)
        outcome = f"was not replaced in {REPLACEMENT_TIMEOUT_SECONDS} s" if seconds is None else "was replaced"
        return (
            seconds is None,
            f"{WITNESSES[0]} {outcome}; host-0 dropped traffic for {dropped_seconds:.1f} s of the outage",
        )


run_case(check_case)
