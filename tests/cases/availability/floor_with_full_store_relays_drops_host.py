#!/usr/bin/env python3
"""NB1: a host below its floor loses its lease for a whole relay outage, because other agents fill the store nodes.

Trigger: ten hosts exceed the store nodes' capacity (--max-hosts 1), as 4,500 do by default. Nine have the store nodes among
their seeds. The relays' packets to host-0 are lost for 0.4 s while its rules change, so its floor rises. Both relays then die.
Expected (P6, docs/operations.md): "Losing any or all relays stops no traffic". host-0 reaches every store node and witness.
Got: the store nodes refuse host-0 in favor of agents that need no relay. It drops all traffic until a relay returns.
--control: the other agents have only the dedicated relays as seeds.
"""

import re
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, build_rule

HOST_COUNT, OUTAGE_SECONDS = 10, 20


def list_violations():
    seeds = ["relay-0", "relay-1", "store-0", "store-1", "store-2"]
    relay_seeds = {} if IS_CONTROL else {f"host-{index}": seeds for index in range(1, HOST_COUNT)}
    with Cluster(
        relay_count=2,
        host_count=HOST_COUNT,
        witness_count=3,
        spare_store_count=0,
        relay_seeds=relay_seeds,
        node_flags={"store": ["--max-hosts", "1"]},
    ) as cluster:
        for vm in ("changed", "unchanged"):
            cluster.create_vm(vm, "host-0", [ALLOW_RULE])
        time.sleep(8)
        cluster.wait_for_renewal("host-0")
        cluster.block_links([(relay, "host-0") for relay in cluster.relays])
        cluster.send_request("PATCH", "/v1/policies/acme.changed?wait=false", {"add": [build_rule("second", 1001)]})
        time.sleep(0.4)
        # The relays stay blocked, as after a power loss, so that their sockets do not deliver the change later.
        cluster.stop_nodes(*cluster.relays)
        dropped_seconds = cluster.measure_drops("host-0", "unchanged", OUTAGE_SECONDS)
        for host in cluster.hosts:
            print(
                host,
                "last primary relay:",
                re.findall('primary relay changed address="(.*)"', cluster.read_log(host))[-1],
            )
        return [f"host-0 dropped an unchanged VM's traffic for {dropped_seconds:.1f} of {OUTAGE_SECONDS} s"] * (
            dropped_seconds > 0
        )


run_case(list_violations)
