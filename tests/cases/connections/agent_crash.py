#!/usr/bin/env python3
"""After an agent crash, an outbound TCP connection resumes once the VM sends a segment that its rules allow."""

import signal
import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import ACK, EGRESS, build_handshake, build_tcp_frame
from driver.rules import EGRESS_RULE
from driver.waiting import poll_condition


def check_case():
    with DevCluster(host_count=1) as cluster:
        cluster.create_vm("client", "host-0", [EGRESS_RULE])
        handshake = build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, 50000, 5432, EGRESS)
        cluster.get_verdicts("host-0", "client", handshake)
        cluster.signal_nodes(signal.SIGKILL, "host-0")
        time.sleep(1)
        cluster.start_nodes("host-0")
        require(
            poll_condition(lambda: cluster.is_frame_forwarded("host-0", "client", *handshake[-1])),
            "the gate did not reopen",
        )
        verdict = cluster.get_verdict(
            "host-0", "client", build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 5432, 50000, ACK, 5001, 1001)
        )
    failures = [] if verdict == "forwarded" else ["the connection stalls"]
    return bool(failures), "; ".join([*failures, f"reply {verdict}"])


run_case(check_case)
