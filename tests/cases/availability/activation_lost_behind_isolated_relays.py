#!/usr/bin/env python3
"""A recovered VM's gate never opens on a healthy host whose relays are cut off from the store.

Trigger: host-0 is killed, and its VM is placed on host-1. One second later, while the store waits out host-0's lease,
both dedicated relays are cut off from the store nodes. host-1 still reaches the store nodes and the witnesses.
Expected: 200 after about one lease, and host-1 forwards: "changes use the other relay or store nodes".
Got: the entry that makes the grant active is awaited by nothing, so host-1 gets no floor and keeps its two relays. The
grant stays pending on host-1, the request is 504 after eight leases, and no host forwards the VM.
--control kills the relays in place of cutting them off.
"""

import threading

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT

TIMEOUT_SECONDS = 40


def recover_vm_during_relay_partition():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        cluster.stop_nodes("host-0")
        links = [(relay, store) for relay in cluster.relays for store in cluster.stores]
        links += [link[::-1] for link in links]
        threading.Timer(
            1, lambda: cluster.stop_nodes(*cluster.relays) if IS_CONTROL else cluster.block_links(links)
        ).start()
        status, reply, seconds = cluster.send_timed_request(
            "POST",
            f"/v1/vms/vm/place?timeout_ms={TIMEOUT_SECONDS * 1000}",
            {"host": "host-1", "expected_epoch": epoch},
            timeout=TIMEOUT_SECONDS + 10,
        )
        if status not in (200, 504):
            raise RuntimeError(f"place returned {status}: {reply}")
        is_forwarded = cluster.is_forwarded("host-1", "vm", ALLOWED_PORT)
        print("host-1:", cluster.get_agent_status("host-1"))
        return (
            status != 200 or not is_forwarded,
            f"place returned {status} after {seconds:.1f} s; host-1 forwards: {is_forwarded}",
        )


run_case(recover_vm_during_relay_partition)
