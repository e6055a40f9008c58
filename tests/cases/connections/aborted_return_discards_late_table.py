"""A source discards its undelivered table if a migration back to it is aborted.

Trigger: the VM is staged on host-1, the link between host-0 and host-1 fails, a connection opens on host-0, and the VM is cut
over. A migration back to host-0 is staged, times out because of the fault, and is aborted. The link returns.
Expected (docs/architecture.md, A live migration): the source keeps the table and retries for 16 minutes, until it is confirmed.
Got: host-0 stops the delivery, and host-1 drops the peer's segments for good.
`--control` stages and aborts a migration to host-2 instead.
"""

import time

from api_driver import require
from fault_driver import CLIENT_PORT, Cluster, get_address, wait_until
from packet_driver import (
    ACK,
    EGRESS,
    EGRESS_RULE,
    INGRESS,
    PEER_ADDRESS,
    VM_ADDRESS,
    build_handshake,
    build_tcp_frame,
    get_verdicts,
)
from packet_driver import Cluster as ProbeCluster
from store_driver import run_case

HANDSHAKE = build_handshake(VM_ADDRESS, PEER_ADDRESS, 40000, 443, EGRESS)
REPLY = (build_tcp_frame(PEER_ADDRESS, VM_ADDRESS, 443, 40000, ACK, 5001, 1001), INGRESS)


class Prober:
    send_probe = ProbeCluster.send_probe

    def get_probe_address(self, host):
        return get_address(host), CLIENT_PORT


def are_forwarded(host, packets):
    return set(get_verdicts(Prober(), host, "vm", packets, window_size=1)) == {"forwarded"}


def check_case(is_control):
    with Cluster(relay_count=0, host_count=3) as cluster:
        path = "/v1/vms/vm/migration"
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        epoch = cluster.call_api("POST", path, {"target": "host-1"})["epoch"]
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(are_forwarded("host-0", HANDSHAKE), "host-0 dropped the handshake")
        cluster.call_api("POST", f"{path}/cutover", {"epoch": epoch})
        body = {"target": "host-2" if is_control else "host-0"}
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
