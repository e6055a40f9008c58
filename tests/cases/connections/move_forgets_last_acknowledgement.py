#!/usr/bin/env python3
"""After a move, a valid remote RST at the VM's last acknowledgement leaves the entry established.

Trigger: remote data passes that the guest does not acknowledge, and the VM migrates. The peer's RST then has the VM's last
acknowledgement as its sequence number, as an answer to a segment that the VM sent before the move.
Expected (docs/packets.md: Resets): the entry closes, and expires after the timeout of a closed connection.
Got: it stays established for 5 days, and admits the peer's segments.
--control: the VM does not migrate.
"""

import time

from api_driver import require
from fault_driver import CLIENT_PORT, Cluster, get_address
from packet_driver import (
    ACK,
    EGRESS,
    EGRESS_RULE,
    INGRESS,
    PEER_ADDRESS,
    RST,
    TCP,
    VM_ADDRESS,
    build_frame,
    build_handshake,
    build_tcp_segment,
    get_verdicts,
)
from packet_driver import Cluster as ProbeCluster
from store_driver import run_case

CLOSED_TIMEOUT_SECONDS = 2


class ShortTimeoutCluster(Cluster):
    def build_command(self, node):
        flags = ["--tcp-handshake-timeout-seconds", str(CLOSED_TIMEOUT_SECONDS)] if node.startswith("host") else []
        return super().build_command(node) + flags


class Prober:
    send_probe = ProbeCluster.send_probe

    def get_probe_address(self, host):
        return get_address(host), CLIENT_PORT


def build_remote_segment(flags, data_length=0):
    segment = build_tcp_segment(PEER_ADDRESS, VM_ADDRESS, 443, 40000, flags, 5001, 1001) + bytes(data_length)
    return build_frame(PEER_ADDRESS, VM_ADDRESS, TCP, segment), INGRESS


def check_case(is_control):
    with ShortTimeoutCluster(relay_count=0, host_count=2) as cluster:
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        packets = [*build_handshake(VM_ADDRESS, PEER_ADDRESS, 40000, 443, EGRESS), build_remote_segment(ACK, 100)]
        require(set(get_verdicts(Prober(), "host-0", "vm", packets, 1)) == {"forwarded"}, "the connection did not open")
        host = "host-0" if is_control else "host-1"
        if not is_control:
            ProbeCluster.migrate_vm(cluster, "vm", host)
        require(get_verdicts(Prober(), host, "vm", [build_remote_segment(RST)]) == ["forwarded"], "the RST was dropped")
        time.sleep(CLOSED_TIMEOUT_SECONDS + 2)
        [verdict] = get_verdicts(Prober(), host, "vm", [build_remote_segment(ACK)])
        return verdict == "forwarded", f"a segment after the reset and its timeout got the verdict {verdict}"


run_case(check_case)
