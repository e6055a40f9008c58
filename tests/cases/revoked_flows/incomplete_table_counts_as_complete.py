"""A host takes a table that lacks a UDP flow for complete, so the flow survives the revocation of its ingress rule.

Each variant stages the VM on host-1, cuts the link from host-0, and lets a peer open a flow on host-0. After the cutover the
guest replies, and only then the ingress rule is removed with 200 `enforced`.
Default: host-0 is cut off from every node, and another change of the policy fences it before the cutover.
--second-move: only the link between the two hosts is cut, and the VM moves on to host-2 before the guest's reply.
--target-crash: only that link is cut, and the agent of host-1 crashes before the VM's first packet there.
Expected (Connections; docs/packets.md, "A late table"): the VM's host drops the peer's packets from the acknowledgement on.
Got: it forwards them, for the life of the flow.
`--control` leaves out the other change, the second move or the crash.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import build_rule
from driver.waiting import wait_until

HAS_SECOND_MOVE, HAS_TARGET_CRASH = "--second-move" in sys.argv, "--target-crash" in sys.argv
VM_PORT = 5000


def check_case():
    with Cluster(relay_count=0, host_count=3, lease_ms=2000) as cluster:
        stage_vm = lambda target: cluster.call_api("POST", "/v1/vms/vm/migration", {"target": target})["epoch"]
        cut_over = lambda epoch: cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        send_reply = lambda host: cluster.send_probe(host, "vm", VM_PORT, EGRESS)[0] == FORWARDED
        outbound_rule = {"id": "outbound", "priority": 100, "direction": "egress", "action": "allow"}
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), outbound_rule])
        epoch, host = stage_vm("host-1"), "host-1"
        is_source_isolated = not HAS_SECOND_MOVE and not HAS_TARGET_CRASH
        if is_source_isolated:
            cluster.isolate_nodes("host-0")
        else:
            cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(cluster.is_forwarded("host-0", "vm", VM_PORT) and send_reply("host-0"), "host-0 dropped the exchange")
        if is_source_isolated and not IS_CONTROL:
            # A change that comes sooner may wait only for a floor, which leaves the session and its grant.
            time.sleep(4)
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("unrelated", 6000)]})
            get_state = lambda: cluster.call_api("GET", "/v1/vms/vm")["migration"]["state"]
            require(wait_until(lambda: get_state() != "staged", 10) is not None, "host-0 kept its grant")
        cut_over(epoch)
        if HAS_SECOND_MOVE and not IS_CONTROL:
            host = "host-2"
            cut_over(stage_vm(host))
        if HAS_TARGET_CRASH and not IS_CONTROL:
            # The grant of host-0 is removed once the cutover has returned.
            cluster.stop_nodes(host)
            cluster.start_nodes(host)
        require(wait_until(lambda: send_reply(host), 10) is not None, f"{host} dropped the guest's reply")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        seconds = cluster.measure_forwarding(host, "vm", VM_PORT, 3)
        return (
            seconds > 0,
            f"{host} forwarded the revoked flow for {seconds:.1f} s of the 3 s after the acknowledgement",
        )


run_case(check_case)
