"""A recovery ignores voters that the surviving log does not list yet, although `--stores` names them, and loses writes.

Trigger: store-0 is down while the cluster grows from three voters to five. A write that revokes a rule is acknowledged.
Then every node loses power. store-1 and store-2 return with empty disks, and store-0 with its own. store-3 and store-4
return 20 s later with their disks. Three of five disks survive, and every node has all five addresses in `--stores`.
Expected (Durability, docs/store.md; "It waits for every voter", "An entry is lost only if every voter that held it loses it"): the first
three wait, and the write survives.
Got: they recover as the old cluster of three, and serve the policy without the revocation, also after the others return.
`--control` stops store-0 after the growth instead of before it.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.rules import build_rules
from driver.store_cluster import StoreCluster
from driver.waiting import wait_until

RECOVERY_TIMEOUT_SECONDS = 20


def check_case():
    stores = [f"store-{index}" for index in range(5)]
    with StoreCluster(pool_size=5, store_lists=dict.fromkeys(stores, stores)) as cluster:

        def read_rule_count():
            status, reply = cluster.send_request("GET", "/v1/policies/acme.web?timeout_ms=1000", store="store-1")
            return len(reply["rules"]) if status == 200 else None

        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": build_rules(1)})
        time.sleep(2)
        if not IS_CONTROL:
            cluster.stop_nodes("store-0")
        cluster.start_nodes(*stores[3:])
        for store in stores[3:]:
            cluster.call_api("PUT", f"/v1/cluster/voters/{store}", store="store-1")
        time.sleep(1)
        cluster.stop_nodes("store-0")
        reply = cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": []}, "store-1")
        print(f"revocation: 200 {reply['state']} at revision {reply['revision']}")
        time.sleep(1)

        cluster.stop_nodes(*stores)
        cluster.clear_runtime_directories(*stores)
        cluster.replace_disk("store-1")
        cluster.replace_disk("store-2")
        cluster.forget_connections()
        cluster.start_nodes(*stores[:3])
        wait_until(lambda: read_rule_count() is not None, RECOVERY_TIMEOUT_SECONDS)
        count_before = read_rule_count()
        cluster.start_nodes(*stores[3:])
        time.sleep(10)
        wait_until(lambda: read_rule_count() is not None, RECOVERY_TIMEOUT_SECONDS)
        count_after, status = read_rule_count(), cluster.get_status()
        print(
            f"voters: {[member['id'] for member in status.get('members', [])]}; suspension: {status.get('suspension')}"
        )
        message = f"the policy has {count_before} rules before store-3 and store-4 return, and {count_after} afterwards; expected 0"
        return count_before not in (None, 0) or count_after != 0, message


run_case(check_case)
