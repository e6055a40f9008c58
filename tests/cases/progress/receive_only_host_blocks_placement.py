#!/usr/bin/env python3
"""A host that receives from its relays but cannot send to them blocks a move of its VM without limit.

Trigger: packets from host-0 to the relays, the store nodes and host-1 are dropped. The reverse direction and the
dedicated witnesses still work. The orchestrator then moves host-0's VM to host-1 with POST /v1/vms/{id}/place.
Expected: 200 within a few leases, and host-1 forwards (docs/leases.md: such a host "delays changes by one lease in all").
Got: host-0 closes its gate and keeps renewing, so its revoked grant is neither retired nor expired. The request is 504
after eight leases and names the healthy host-1, and no host forwards the VM.
--control drops both directions of the same links.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT

TIMEOUT_SECONDS = 40


def move_from_receive_only_host():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        links = [("host-0", node) for node in cluster.list_nodes() if node not in ["host-0", *cluster.witnesses]]
        cluster.block_links(links + [link[::-1] for link in links if IS_CONTROL])
        status, reply, seconds = cluster.send_timed_request(
            "POST",
            f"/v1/vms/vm/place?timeout_ms={TIMEOUT_SECONDS * 1000}",
            {"host": "host-1", "expected_epoch": epoch},
            timeout=TIMEOUT_SECONDS + 10,
        )
        if status not in (200, 504):
            raise RuntimeError(f"place returned {status}: {reply}")
        forwarding_hosts = [host for host in cluster.hosts if cluster.is_forwarded(host, "vm", ALLOWED_PORT)]
        print("host-0:", cluster.get_agent_status("host-0"))
        summary = (
            f"place returned {status} after {seconds:.1f} s with awaited_hosts={reply.get('awaited_hosts')}; "
            f"forwarding hosts: {forwarding_hosts}"
        )
        return status != 200 or forwarding_hosts != ["host-1"], summary


run_case(move_from_receive_only_host)
