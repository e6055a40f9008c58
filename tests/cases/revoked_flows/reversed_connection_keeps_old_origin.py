#!/usr/bin/env python3
"""A late table gives a reversed TCP connection the origin of the old one, so it outlives its own rule.

Trigger: the guest has an outbound connection that the staging copies. The link between the hosts fails, and the VM is cut over.
The peer opens a permitted connection with the same ports. The link returns after 12 s, and the ingress rule is removed with 200.
Expected (Connections): the peer's segments are dropped.
Got: the old connection's record has restored the egress origin.
--control: the link does not fail. --closed: the old connection ends on the source after the link's failure.
--restart, --crash, --take-over: the target's agent is replaced in that way before the link returns.
--abort: a migration back to the source is staged and aborted before the link returns, which gives the target another epoch.
"""

import signal
import sys
import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, RST, build_handshake, build_tcp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until


def is_forwarded(host, packets):
    return set(PROBE_CLIENT.get_verdicts(host, "vm", packets, window_size=1)) == {"forwarded"}


def check_case():
    with Cluster(relay_count=0, spare_store_count=0) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("service", 5000, protocol="tcp"), EGRESS_RULE])
        require(
            is_forwarded("host-0", build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, 5000, 6000, EGRESS)), "no handshake"
        )
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.block_both_directions([] if IS_CONTROL else ["host-0"], ["host-1"])
        if "--closed" in sys.argv:
            is_forwarded("host-0", [(build_tcp_frame(VM_ADDRESS, EXTERNAL_ADDRESS, 5000, 6000, RST, 1001), EGRESS)])
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        handshake = build_handshake(EXTERNAL_ADDRESS, VM_ADDRESS, 6000, 5000)
        require(wait_until(lambda: is_forwarded("host-1", handshake), 10) is not None, "no reverse handshake")
        if "--abort" in sys.argv:
            status, reply = cluster.send_request("POST", "/v1/vms/vm/migration?wait=false", {"target": "host-0"})
            require(status in (200, 202), f"the staging got {status}: {reply}")
            cluster.call_api("POST", "/v1/vms/vm/migration/abort", {"epoch": reply["epoch"]})
        if "--take-over" in sys.argv:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-1"))
        elif {"--restart", "--crash"} & set(sys.argv):
            cluster.stop_nodes("host-1", signal_number=signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM)
            cluster.start_nodes("host-1")
        time.sleep(0 if IS_CONTROL else 12)
        cluster.block_links([])
        time.sleep(8)
        segment = build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 6000, 5000, ACK, 1001, 5001)
        require(is_forwarded("host-1", [(segment, INGRESS)]), "a permitted segment was dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        is_violated = is_forwarded("host-1", [(segment, INGRESS)])
        return is_violated, f"host-1 {'forwards' if is_violated else 'drops'} the revoked connection"


run_case(check_case)
