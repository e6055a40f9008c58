#!/usr/bin/env python3
"""A transaction waits for a failed host once for each write, and blocks the revocations of its other policies meanwhile.

Trigger: host-1 stops receiving from the relays and the store nodes, and still renews at the witnesses. One transaction makes its 63
    policies name a set of 20,000 addresses, and patches `acme.fast`, which only host-0 has. A large patch of `acme.fast` follows,
    and then the removal of one of its rules.
Expected (docs/leases.md, Waiting out; docs/api.md, Writes): the host delays only its own changes, by one lease. Release 0.4 does so.
--pause: host-1 is paused instead. --dead: it was killed 12 s earlier. --control: host-1 is healthy.
"""

import concurrent.futures
import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, build_rule, build_rules

POLICY_COUNT, MAX_REMOVAL_SECONDS, MAX_TRANSACTION_SECONDS = 63, 2, 8


def build_patch(policy, rule):
    return {"method": "PATCH", "path": f"/v1/policies/{policy}", "body": {"add": [rule]}}


def check_case():
    with Cluster(relay_count=2, witness_count=3) as cluster, concurrent.futures.ThreadPoolExecutor() as pool:
        addresses = [f"11.{index >> 7}.{index % 128 * 2}.1" for index in range(20_000)]
        cluster.call_api("PUT", "/v1/address-sets/acme.blocked", {"addresses": addresses})
        cluster.create_vm("fast", "host-0", [ALLOW_RULE])
        for index in range(POLICY_COUNT):
            cluster.create_vm(f"slow{index}", "host-1", [ALLOW_RULE])
        time.sleep(3)
        if "--pause" in sys.argv:
            cluster.signal_nodes(signal.SIGSTOP, "host-1")
        elif "--dead" in sys.argv:
            cluster.stop_nodes("host-1")
            time.sleep(12)
        elif not IS_CONTROL:
            cluster.block_links([(node, "host-1") for node in cluster.relays + cluster.stores])
        rule = build_rule("blocked", 22, "deny", source_set="acme.blocked")
        writes = [build_patch(f"acme.slow{index}", rule) for index in range(POLICY_COUNT)]
        writes.append(build_patch("acme.fast", build_rule("added", 23)))
        futures = []
        for request in [
            ("POST", "/v1/transactions", {"writes": writes}),
            ("PATCH", "/v1/policies/acme.fast", {"add": build_rules(300, 2000)}),
            ("PATCH", "/v1/policies/acme.fast", {"remove": [ALLOW_RULE["id"]]}),
        ]:
            futures.append(pool.submit(cluster.send_timed_request, *request))
            time.sleep(0.3)
        transaction, _, removal = [(future.result()[0], round(future.result()[2], 2)) for future in futures]
        has_bug = transaction[1] > MAX_TRANSACTION_SECONDS or removal[1] > MAX_REMOVAL_SECONDS
        return (
            has_bug,
            f"(status, seconds) of the transaction: {transaction}, of the removal on the healthy host: {removal}",
        )


run_case(check_case)
