"""A recovery trusts an uncommitted voter removal, skips the voter that holds acknowledged writes, and loses them.

Trigger, three voters A (leader), B and C, of which only B ever loses its disk:
1. The link between A and B fails just before `remove-voter C`. The entry stays uncommitted, on A alone, and the call gets no 200.
2. A crashes. B and C elect a leader under the old membership, and acknowledge a write that revokes a rule.
3. C crashes, B returns with an empty disk, and A restarts. Later C restarts too.
Expected (B12, C3, C4; "It waits for every voter", "An entry is lost only if every voter that held it loses it"): A and B
wait for C, and the write survives.
Got: A and B recover as a cluster of two, and serve the policy without the revocation. C holds the write, but is no voter any more.
`--control` leaves out the removal.
"""

import threading
import time

from store_driver import StoreCluster, build_rules, run_case, wait_until

RECOVERY_TIMEOUT_SECONDS = 20


def check_case(is_control):
    with StoreCluster() as cluster:

        def read_rule_count(store):
            status, reply = cluster.send_request("GET", "/v1/policies/acme.web?timeout_ms=1000", store=store)
            return len(reply["rules"]) if status == 200 else None

        node_a = cluster.find_leader()
        node_b, node_c = [store for store in cluster.stores if store != node_a]
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": build_rules(1)}, node_a)
        time.sleep(2)
        cluster.call_api("GET", "/v1/cluster", store=node_a)

        cluster.block_links([(node_a, node_b), (node_b, node_a)])
        if not is_control:
            status, reply = cluster.send_request("DELETE", f"/v1/cluster/voters/{node_c}?timeout_ms=150", store=node_a)
            print(f"remove-voter {node_c}: {status} {reply.get('detail')}")
        cluster.stop_nodes(node_a)
        time.sleep(1)
        reply = cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []}, node_b)
        print(f"revocation: 200 {reply['state']} at revision {reply['revision']}")

        cluster.stop_nodes(node_b, node_c)
        cluster.clear_runtime_directories(node_b)
        cluster.replace_disk(node_b)
        cluster.block_links([])
        cluster.connections = threading.local()
        cluster.start_nodes(node_a, node_b)
        wait_until(lambda: read_rule_count(node_a) is not None, RECOVERY_TIMEOUT_SECONDS)
        count_without_c = read_rule_count(node_a)
        cluster.start_nodes(node_c)
        time.sleep(10)
        wait_until(lambda: read_rule_count(node_a) is not None, RECOVERY_TIMEOUT_SECONDS)
        count_with_c, status = read_rule_count(node_a), cluster.get_status()
        print(
            f"voters: {[member['id'] for member in status.get('members', [])]}; suspension: {status.get('suspension')}"
        )
        message = f"the policy has {count_without_c} rules while {node_c} is down, and {count_with_c} after it has returned; expected 0"
        return count_without_c not in (None, 0) or count_with_c != 0, message


run_case(check_case)
