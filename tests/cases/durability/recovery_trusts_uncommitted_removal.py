"""A recovery trusts an uncommitted voter removal, skips the voter that holds acknowledged writes, and loses them.

Trigger, three voters A (leader), B and C, of which only B ever loses its disk:
1. A's links fail in the middle of `remove-voter C`, so that one of its entries is on A alone. The case repeats this for each
   entry of the command, and verifies in the log files that the entry that changes the voters was cut off.
2. A crashes. B and C elect a leader under the old membership, and acknowledge a write that revokes a rule.
3. C crashes, B returns with an empty disk, and A restarts. Later C restarts too.
Expected (Durability, docs/store.md): A and B wait for C, and the write survives. `--control` leaves out the removal.
"""

import subprocess
import time

from driver.addresses import CLIENT_PORT, LINK_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

RECOVERY_TIMEOUT_SECONDS, MAX_ENTRY_COUNT = 12, 4
# A membership entry has the name, address and API URL of each of three nodes.
MAX_PACKET_BYTES = 200


def drop_large_packets(source, destinations, passed_count):
    """Passes `passed_count` large packets to each destination, and drops the later ones. `block_links` removes the rules."""
    for destination in destinations:
        rule = f"ip saddr {get_address(source)} ip daddr {get_address(destination)} tcp sport != {LINK_PORT}"
        rule += f" meta length > {MAX_PACKET_BYTES} numgen inc mod 1000000 >= {passed_count} drop"
        subprocess.run(["nft", "add", "rule", "ip", "faults", "input", rule], check=True)


def count_membership_entries(cluster, store):
    url = f"https://{get_address(store)}:{CLIENT_PORT}".encode()
    return sum(path.read_bytes().count(url) for path in cluster.get_data_directory(store).glob("log-*"))


def run_removal(is_control, passed_count):
    """Returns (is_violated, message, the number of new membership entries on A and on B)."""
    with StoreCluster() as cluster:

        def read_rule_count(store):
            status, reply = cluster.send_request("GET", "/v1/policies/acme.web?timeout_ms=1000", store=store)
            return len(reply["rules"]) if status == 200 else None

        node_a = cluster.find_leader()
        node_b, node_c = [store for store in cluster.stores if store != node_a]
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": build_rules(1)}, node_a)
        # The nodes report their certificates within 2 s, in entries that may exceed MAX_PACKET_BYTES.
        time.sleep(5)
        cluster.call_api("GET", "/v1/cluster", store=node_a)

        old_counts = {store: count_membership_entries(cluster, store) for store in cluster.stores}
        cluster.block_links([])
        drop_large_packets(node_a, [node_b, node_c], passed_count)
        if not is_control:
            status, reply = cluster.send_request("DELETE", f"/v1/cluster/voters/{node_c}?timeout_ms=250", store=node_a)
            print(f"remove-voter {node_c}: {status} {reply.get('detail')}")
        cluster.stop_nodes(node_a)
        time.sleep(1)
        counts = [count_membership_entries(cluster, store) - old_counts[store] for store in (node_a, node_b)]
        print(f"{passed_count} packets passed; new membership entries on A and B: {counts}")
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []}, node_b)

        cluster.stop_nodes(node_b, node_c)
        cluster.clear_runtime_directories(node_b)
        cluster.replace_disk(node_b)
        cluster.block_links([])
        cluster.forget_connections()
        cluster.start_nodes(node_a, node_b)
        wait_until(lambda: read_rule_count(node_a) is not None, RECOVERY_TIMEOUT_SECONDS)
        count_without_c = read_rule_count(node_a)
        cluster.start_nodes(node_c)
        wait_until(lambda: read_rule_count(node_a) is not None, 30)
        count_with_c = read_rule_count(node_a)
        message = f"the policy has {count_without_c} rules while {node_c} is down, and {count_with_c} after its return"
        return count_without_c not in (None, 0) or count_with_c != 0, f"{message}; expected 0", counts


def check_case():
    for passed_count in range(MAX_ENTRY_COUNT):
        is_violated, message, counts = run_removal(IS_CONTROL, passed_count)
        # The first membership entry only checks the remaining voters. The second changes the voters.
        if is_violated or IS_CONTROL or counts == [2, 1]:
            return is_violated, message
    raise RuntimeError("the entry that changes the voters was never on A alone")


run_case(check_case)
