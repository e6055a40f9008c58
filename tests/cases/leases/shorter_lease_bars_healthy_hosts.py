#!/usr/bin/env python3
"""Lowering the lease ends the sessions of healthy hosts for which a change is waiting.

Trigger: both dedicated relays of a fleet that exceeds the store nodes' --max-hosts are killed, so a rule change waits
("Traffic continues. Changes wait", docs/operations.md). The operator then runs `cluster set-lease 1000`; it was 5000.
Expected: every host keeps its session and forwards. Each one reaches all witnesses, and "gets it at its next renewal".
Got: the leader compares silences that were measured under the old lease with the new one, and bars each host whose last
renewal is over 1 s old. Those hosts drop all traffic until a relay returns.
--control lowers the lease before the relays fail.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule

HOST_COUNT = 8


def set_short_lease(cluster):
    cluster.run_client("cluster", "set-lease", 1000)


def lower_lease_during_relay_outage():
    with Cluster(
        relay_count=2, host_count=HOST_COUNT, witness_count=3, store_flags=["--max-hosts", "1"], settle_seconds=6
    ) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.shared", {"rules": [ALLOW_RULE]})
        for host in cluster.hosts:
            cluster.call_api("PUT", f"/v1/vms/vm-{host}", {"tenant": "acme", "policies": ["acme.shared"]})
            cluster.call_api("POST", f"/v1/vms/vm-{host}/place", {"host": host})
        if IS_CONTROL:
            set_short_lease(cluster)
            time.sleep(6)
        cluster.stop_nodes(*cluster.relays)
        status, reply = cluster.send_request(
            "PATCH", "/v1/policies/acme.shared?wait=false", {"add": [build_rule("other", 2000)]}
        )
        if status != 202:
            raise RuntimeError(f"the patch returned {status}: {reply}")
        time.sleep(2)
        list_dropping_hosts = lambda: [
            host for host in cluster.hosts if not cluster.is_forwarded(host, f"vm-{host}", ALLOWED_PORT)
        ]
        if list_dropping_hosts():
            raise RuntimeError(f"{list_dropping_hosts()} dropped traffic before the trigger")
        if not IS_CONTROL:
            set_short_lease(cluster)
        time.sleep(3)
        early_hosts = list_dropping_hosts()
        time.sleep(12)
        late_hosts = list_dropping_hosts()
        for host in late_hosts:
            print(host, cluster.get_agent_status(host))
        return bool(early_hosts or late_hosts), (
            f"{len(early_hosts)} of {HOST_COUNT} healthy hosts drop permitted traffic after 3 s, "
            f"and {len(late_hosts)} after 15 s"
        )


run_case(lower_lease_during_relay_outage)
