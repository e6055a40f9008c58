"""A late table is refused for good once the VM returns to the host that awaited it.

Trigger: the VM is staged on host-1, the link between host-0 and host-1 fails, a connection opens on host-0, and the VM is cut
over. Then it migrates to host-2 and back, or with `--abort` that migration is released and aborted. The link returns.
Expected (docs/architecture.md, A live migration): host-1 admits the late table for 16 minutes, also if the VM migrates again.
Got: it refuses host-0, and drops the peer's segments for good.
`--control` aborts the second migration before its release.
"""

import sys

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
        call_migration = lambda step, body: cluster.call_api("POST", f"/v1/vms/vm/migration{step}", body)
        stage_vm = lambda target: {"epoch": call_migration("", {"target": target})["epoch"]}
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        epoch = stage_vm("host-1")
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(are_forwarded("host-0", HANDSHAKE), "host-0 dropped the handshake")
        call_migration("/cutover", epoch)
        epoch = stage_vm("host-2")
        if "--abort" not in sys.argv and not IS_CONTROL:
            call_migration("/cutover", epoch)
            call_migration("/cutover", stage_vm("host-1"))
        else:
            if not IS_CONTROL:
                require(cluster.call_agent("host-1", "POST", "/v1/vms/vm/release", epoch) == 200, "the release failed")
                require(cluster.call_agent("host-2", "GET", "/v1/vms/vm/open") == 200, "host-2 did not open its gate")
            call_migration("/abort", epoch)
        require(not are_forwarded("host-1", [REPLY]), "host-1 has the connection during the fault")
        cluster.block_links([])
        is_lost = wait_until(lambda: are_forwarded("host-1", [REPLY]), 20) is None
        return is_lost, f"host-1 {'lacks' if is_lost else 'has'} the connection after the fault"


run_case(check_case)
