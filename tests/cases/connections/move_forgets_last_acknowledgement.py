#!/usr/bin/env python3
"""After a move, a valid remote RST at the VM's last acknowledgement leaves the entry established.

Trigger: remote data passes that the guest does not acknowledge, and the VM migrates. The peer's RST then has the VM's last
acknowledgement as its sequence number, as an answer to a segment that the VM sent before the move.
Expected (docs/packets.md: Resets): the entry closes, and expires after the timeout of a closed connection.
Got: it stays established for 5 days, and admits the peer's segments.
--control: the VM does not migrate.
"""

import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, RST, TCP, build_frame, build_handshake, build_tcp_segment
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE

CLOSED_TIMEOUT_SECONDS = 2


def build_remote_segment(flags, data_length=0):
    segment = build_tcp_segment(EXTERNAL_ADDRESS, VM_ADDRESS, 443, 40000, flags, 5001, 1001) + bytes(data_length)
    return build_frame(EXTERNAL_ADDRESS, VM_ADDRESS, TCP, segment), INGRESS


def check_case():
    with Cluster(
        relay_count=0,
        host_count=2,
        node_flags={"host": ["--tcp-handshake-timeout-seconds", str(CLOSED_TIMEOUT_SECONDS)]},
    ) as cluster:
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        packets = [*build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, 40000, 443, EGRESS), build_remote_segment(ACK, 100)]
        require(
            set(PROBE_CLIENT.get_verdicts("host-0", "vm", packets, 1)) == {"forwarded"}, "the connection did not open"
        )
        host = "host-0" if IS_CONTROL else "host-1"
        if not IS_CONTROL:
            cluster.migrate_vm("vm", host)
        require(
            PROBE_CLIENT.get_verdicts(host, "vm", [build_remote_segment(RST)]) == ["forwarded"], "the RST was dropped"
        )
        time.sleep(CLOSED_TIMEOUT_SECONDS + 2)
        [verdict] = PROBE_CLIENT.get_verdicts(host, "vm", [build_remote_segment(ACK)])
        return verdict == "forwarded", f"a segment after the reset and its timeout got the verdict {verdict}"


run_case(check_case)
