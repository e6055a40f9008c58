#!/usr/bin/env python3
"""NB6: after a cutover through the API to a target that lacks the source's version, no host forwards in a store outage.

Trigger: a migration is staged. The target's links to the relays and store nodes lose packets for under 200 ms, in which a rule
changes and the cutover commits. Every store node and relay then loses power. Both hosts keep their leases.
Expected (P6): one of the two hosts forwards, or the cutover is not carried out.
Got: the source has released the VM, and the target cannot open below the source's version until a store node returns.
--control: no rule changes, so the handoff alone opens the target.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.waiting import read_clock, wait_until

OUTAGE_SECONDS = 15


def list_violations():
    with Cluster(relay_count=2, witness_count=3, spare_store_count=0) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        control_plane = cluster.stores + cluster.relays
        cluster.block_both_directions(["host-1"], control_plane)
        start = read_clock()
        if not IS_CONTROL:
            cluster.send_request("PATCH", "/v1/policies/acme.vm?wait=false", {"add": [build_rule("second", 1001)]})
            require(
                wait_until(lambda: cluster.is_forwarded("host-0", "vm", 1001), 1, 0.002) is not None,
                "host-0 lacks the change",
            )
        print("cutover:", *cluster.send_request("POST", "/v1/vms/vm/migration/cutover?wait=false", {"epoch": epoch}))
        wait_until(lambda: not cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), 0.1, 0.002)
        cluster.stop_nodes(*control_plane)
        print(f"the outage began {(read_clock() - start) * 1000:.0f} ms after the packet loss")
        is_forwarded = lambda: any(cluster.is_forwarded(host, "vm", ALLOWED_PORT) for host in cluster.hosts)
        gap_seconds = wait_until(is_forwarded, OUTAGE_SECONDS)
        print("lease_remaining_ms:", [cluster.get_agent_status(host)["lease_remaining_ms"] for host in cluster.hosts])
        cluster.block_links([])
        cluster.start_nodes(*control_plane)
        print("seconds until a host forwards after the outage:", wait_until(is_forwarded, 20))
        return [f"no host forwarded during the outage of {OUTAGE_SECONDS} s"] * (gap_seconds is None)


run_case(list_violations)
