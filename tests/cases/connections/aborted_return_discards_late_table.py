"""A source discards its undelivered table if a migration back to it is aborted.

Trigger: the VM is staged on host-1, the link between host-0 and host-1 fails, a connection opens on host-0, and the VM is cut
over. A migration back to host-0 is staged, times out because of the fault, and is aborted. The link returns.
Expected (docs/architecture.md, A live migration): the source keeps the table and retries for 16 minutes, until it is confirmed.
Got: host-0 stops the delivery, and host-1 drops the peer's segments for good.
`--control` stages and aborts a migration to host-2 instead.
"""

import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, build_handshake, build_tcp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE
from driver.waiting import wait_until

HANDSHAKE = build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, 40000, 443, EGRESS)
REPLY = (build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 443, 40000, ACK, 5001, 1001), INGRESS)


def are_forwarded(host, packets):
    return set(PROBE_CLIENT.get_verdicts(host, "vm", packets, window_size=1)) == {"forwarded"}


def check_case():
    with Cluster(relay_count=0, host_count=3) as cluster:
        path = "/v1/vms/vm/migration"
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        epoch = cluster.call_api("POST", path, {"target": "host-1"})["epoch"]
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(are_forwarded("host-0", HANDSHAKE), "host-0 dropped the handshake")
        cluster.call_api("POST", f"{path}/cutover", {"epoch": epoch})
        body = {"target": "host-2" if IS_CONTROL else "host-0"}
        status, reply = cluster.send_request("POST", f"{path}?timeout_ms=1000", body)
        require(status in (200, 504), f"the second staging returned {status}: {reply}")
        epoch = cluster.call_api("GET", "/v1/vms/vm")["migration"]["epoch"]
        cluster.call_api("POST", f"{path}/abort", {"epoch": epoch})
        # The kernel would retransmit a handoff that is still in its socket.
        time.sleep(8)
        require(not are_forwarded("host-1", [REPLY]), "host-1 has the connection during the fault")
        cluster.block_links([])
        is_lost = wait_until(lambda: are_forwarded("host-1", [REPLY]), 20) is None
        return is_lost, f"host-1 {'lacks' if is_lost else 'has'} the connection after the fault"


run_case(check_case)
