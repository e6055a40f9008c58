#!/usr/bin/env python3
"""While the dedicated witnesses reach the hosts but not the store, every healthy host is `unknown`, and none can be evacuated.

Trigger: the links between the three dedicated witnesses and the store nodes fail. Hosts, relays and store nodes are healthy.
Expected (docs/operations.md, Host states): hosts that report through a relay and hold a lease are `live`, and `host evacuate` works.
Got: it exits with 1 and says to repair the host's link to the relays, for as long as the fault lasts. --control: no fault.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE

SETTLING_SECONDS = 20


def list_violations():
    with Cluster(relay_count=2, witness_count=3, spare_store_count=0, lease_ms=2000) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        if not IS_CONTROL:
            cluster.block_both_directions(cluster.witnesses, cluster.stores)
        time.sleep(SETTLING_SECONDS)
        cluster.call_api("PUT", "/v1/policies/acme.vm", {"rules": [{**ALLOW_RULE, "priority": 11}]})
        states = [host["state"] for host in cluster.call_api("GET", "/v1/hosts")["items"]]
        result = cluster.run_cli(
            "host", "evacuate", "host-0", "--hook", "/bin/true", "--timeout-ms", "5000", timeout=60
        )
        print(result.stderr.strip())
        return [f"the hosts are {states}, and `host evacuate` exits with {result.returncode}"] * (
            result.returncode != 0
        )


run_case(list_violations)
