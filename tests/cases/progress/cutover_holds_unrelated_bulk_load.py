"""A cutover to a distant target delays the commit of another tenant's bulk load, which changes nothing of that VM.

Trigger: the target is 1 s from the store nodes and relays, and the VM's rules change continuously during its cutover. Bulk
loads edit a policy of another tenant, whose only VM is on a third host.
Expected (docs/architecture.md; docs/api.md: only "writes that would change them wait for the cutover"): they take milliseconds.
Got: each one that arrives during a hold waits for its end.
--control: the same edits are sent as `PUT /v1/policies/{id}`.
"""

import itertools
import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.delay import DelayNetwork
from driver.errors import require
from driver.rules import ALLOW_RULE, build_rule

ROUND_TRIP = 1.0
LATENCY_LIMIT = 0.5


def check_cutover():
    network = DelayNetwork()
    with Cluster(relay_count=2, host_count=3, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.call_api("PUT", "/v1/policies/globex.db", {"rules": []})
        cluster.call_api("PUT", "/v1/vms/db", {"tenant": "globex", "policies": ["globex.db"]})
        cluster.call_api("POST", "/v1/vms/db/place", {"host": "host-2"})
        network.set_round_trip(["host-1"], [*cluster.stores, *cluster.relays], ROUND_TRIP)
        body = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
        stop_event, results = threading.Event(), []

        def edit_migrating_vm():
            for port in itertools.takewhile(lambda _: not stop_event.wait(0.05), itertools.count(2000)):
                rules = [ALLOW_RULE, build_rule("other", port)]
                cluster.send_request("PUT", "/v1/policies/acme.vm?wait=false", {"rules": rules})

        def edit_other_tenant():
            for port in itertools.takewhile(lambda _: not stop_event.wait(0.05), itertools.count(2000)):
                policy = {"rules": [build_rule("service", port)]}
                bulk = ("POST", "/v1/bulk", {"policies": [{"id": "globex.db", **policy}]})
                results.append(
                    cluster.send_timed_request(*(("PUT", "/v1/policies/globex.db", policy) if IS_CONTROL else bulk))
                )

        writers = [threading.Thread(target=edit, daemon=True) for edit in (edit_migrating_vm, edit_other_tenant)]
        for writer in writers:
            writer.start()
        time.sleep(1)
        status, _, duration = cluster.send_timed_request("POST", "/v1/vms/vm/migration/cutover?wait=false", body)
        stop_event.set()
        for writer in writers:
            writer.join()
        require(all(result[0] == 200 for result in results), f"an unrelated write failed: {results[:2]}")
        latency = max(result[2] for result in results)
        summary = f"the cutover got {status} after {duration:.1f} s; the slowest unrelated write took {latency:.3f} s"
        return latency > LATENCY_LIMIT, summary


run_case(check_cutover)
