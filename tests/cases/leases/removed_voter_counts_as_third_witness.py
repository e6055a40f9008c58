"""A cluster has only ever had two dedicated witnesses, and a voter is removed. Later one witness and one host die.

Expected: two witnesses form no set (docs/leases.md), so the change for the dead host is acknowledged after one lease.
Control: no voter is removed."""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE
from driver.waiting import wait_until


class TwoWitnessCluster(Cluster):
    def wait_until_ready(self, timeout=40):
        if wait_until(lambda: self.get_status().get("live_host_count") == len(self.hosts), timeout) is None:
            raise RuntimeError(f"the cluster was not ready within {timeout} s")
        time.sleep(3)


def check_acknowledgement():
    with TwoWitnessCluster(store_count=4, relay_count=2, witness_count=2, lease_ms=2000, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        if not IS_CONTROL:
            cluster.run_client("cluster", "remove-voter", "store-3")
        time.sleep(12)
        sets = [(item["kind"], item["state"]) for item in cluster.list_witness_sets()]
        cluster.stop_nodes("witness-0", "host-0")
        status, reply, duration = cluster.send_timed_request(
            "PUT", "/v1/policies/acme.vm?timeout_ms=25000", {"rules": []}
        )
        return (
            status != 200,
            f"witness sets: {sets}; the change returned {status} after {duration:.1f} s: {reply.get('detail')}",
        )


run_case(check_acknowledgement)
