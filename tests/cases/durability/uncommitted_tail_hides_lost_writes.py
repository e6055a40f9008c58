"""An old leader's uncommitted entries reuse the revisions of lost writes, so a host forwards under a lost rule unnoticed.

Trigger, three voters A (leader), B and C, and one host that runs throughout:
1. B and C crash. A appends up to 30 unrelated writes that never commit, and crashes too.
2. B and C restart, elect a leader, and acknowledge a write that allows a port. The host enforces it.
3. B and C return with empty disks, and A with its own. The store recovers from A's log, in which the policy has no rule.
4. The tenant writes the policy without rules again.
Expected (docs/store.md, P1, P5): the host holds an entry that the log lacks, so the store stops. If the store serves, the host
does not forward under the lost write, and the acknowledgement of step 4 is true.
Got: the store serves, shows the policy without rules, and answers step 4 with 200 `enforced`. The host keeps its lease,
and keeps forwarding new connections under the lost rule.
`--control` sends A no write in step 1.
"""

import http.client
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.probes import FORWARDED
from driver.rules import build_rule
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

PORT, UNCOMMITTED_WRITE_COUNT, PROBE_COUNT, OBSERVATION_SECONDS = 1000, 30, 20, 20
POLICY_PATH = "/v1/policies/acme.vm"


def open_connection(cluster, store):
    connection = http.client.HTTPSConnection(get_address(store), CLIENT_PORT, context=cluster.tls_context)
    connection.connect()
    return connection


def check_case():
    with StoreCluster(host_count=1) as cluster:
        cluster.create_vm("vm", "host-0", [])
        node_a = cluster.find_leader()
        others = [store for store in cluster.stores if store != node_a]
        time.sleep(3)
        connections = [open_connection(cluster, node_a) for _ in range(0 if IS_CONTROL else UNCOMMITTED_WRITE_COUNT)]
        get_last_index = lambda: cluster.get_raft_metrics(node_a)["last_index"]
        committed_index = get_last_index()
        cluster.stop_nodes(*others)
        for index, connection in enumerate(connections):
            connection.request(
                "PUT", f"/v1/policies/other.p{index}", '{"rules": []}', {"Authorization": f"Bearer {cluster.token}"}
            )
        time.sleep(0.4)
        print(f"{node_a} holds {get_last_index() - committed_index} uncommitted entries after index {committed_index}")
        cluster.stop_nodes(node_a)

        cluster.forget_connections()
        cluster.start_nodes(*others)
        reply = cluster.call_api("PUT", POLICY_PATH, {"rules": [build_rule("allow", PORT)]}, others[0])
        if wait_until(lambda: cluster.is_forwarded("host-0", "vm", PORT), 10) is None:
            raise RuntimeError("host-0 does not enforce the allow rule")
        print(f"the allow rule is acknowledged at revision {reply['revision']}")

        cluster.stop_nodes(*others)
        cluster.clear_runtime_directories(*others)
        for store in others:
            cluster.replace_disk(store)
        cluster.forget_connections()
        cluster.start_nodes(*cluster.stores)
        is_stopped = lambda: "has stopped" in (cluster.get_status().get("suspension") or "")
        can_read = lambda: cluster.send_request("GET", POLICY_PATH + "?timeout_ms=1000")[0] == 200
        if wait_until(lambda: is_stopped() or can_read(), 40) is None:
            raise RuntimeError(f"the store neither serves nor stops: {cluster.get_status().get('suspension')}")
        time.sleep(OBSERVATION_SECONDS)
        if is_stopped():
            return False, "the store has stopped"
        rules = cluster.call_api("GET", POLICY_PATH)["rules"]
        reply = cluster.call_api("PUT", POLICY_PATH, {"rules": []})
        verdicts = [cluster.send_probe("host-0", "vm", PORT, remote_port=50000 + index) for index in range(PROBE_COUNT)]
        forwarded_count = sum(verdict == FORWARDED for verdict, _, _ in verdicts)
        return True, (
            f"the store has not stopped, shows {len(rules)} rules, and answers a write without rules with 200 {reply['state']}; "
            f"host-0 forwards {forwarded_count} of {PROBE_COUNT} new connections under version {verdicts[-1][2]}"
        )


run_case(check_case)
