"""A cluster has only ever had two dedicated witnesses, and a voter is removed. Later one witness and one host die.

Expected: two witnesses form no set (docs/leases.md), so the change for the dead host is acknowledged after one lease.
Control: no voter is removed."""

from leases_driver import *


class TwoWitnessCluster(WitnessCluster):
    def wait_until_ready(self, timeout=40):
        if wait_until(lambda: self.get_status().get("live_host_count") == len(self.hosts), timeout) is None:
            raise RuntimeError(f"the cluster was not ready within {timeout} s")
        time.sleep(3)


def check_acknowledgement(is_control):
    with TwoWitnessCluster(witness_count=2, store_count=4, lease_ms=2000) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        if not is_control:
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


run_scenario(check_acknowledgement)
