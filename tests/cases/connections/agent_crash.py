#!/usr/bin/env python3
"""After an agent crash, an outbound TCP connection resumes once the VM sends a segment that its rules allow."""

from packet_driver import *

with start_cluster(host_count=1) as cluster:
    cluster.create_vm("client", "host-0", [EGRESS_RULE])
    handshake = build_handshake(VM_ADDRESS, PEER_ADDRESS, 50000, 5432, EGRESS)
    get_verdicts(cluster, "host-0", "client", handshake)
    cluster.signal_node("host-0", signal.SIGKILL)
    time.sleep(1)
    cluster.restart_node("host-0")
    if not wait_until(lambda: cluster.is_forwarded("host-0", "client", *handshake[-1])):
        sys.exit("the gate did not reopen")
    verdict = get_verdict(
        cluster, "host-0", "client", build_tcp_frame(PEER_ADDRESS, VM_ADDRESS, 5432, 50000, ACK, 5001, 1001)
    )
report_result([] if verdict == "forwarded" else ["the connection stalls"], f"reply {verdict}")
