"""A table that a migration's target hands back is merged by the wrong copy, so closed connections stay established.

Default: the VM is staged, and the link between the hosts fails. On the source, one connection closes and another completes its
handshake. The source's agent crashes, the link returns, and the agent starts again. The target's older copy then replaces
the source's own entries. Without the link's failure, the same holds for the changes of the last 100 ms.
--abort: the source releases the VM, the connection closes on the target, and the migration is aborted.
Expected (docs/packets.md, docs/architecture.md, docs/hypervisor.md): the closed entry ends with the handshake timeout, here 4 s, and the open one does not.
Got: the closed one admits denied segments for 5 days. In the default variant the open one is cut when it is idle.
`--control` aborts instead of crashing, or with --abort cuts over.
"""

import subprocess
import sys
import time

from driver.addresses import EXTERNAL_ADDRESS, VM_ADDRESS, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, RST, build_handshake, build_tcp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE
from driver.waiting import wait_until

IS_ABORT = "--abort" in sys.argv
CLOSED_PORT, OPEN_PORT, HANDSHAKE_TIMEOUT_SECONDS = 40001, 40002, 4


def are_forwarded(host, packets):
    return set(PROBE_CLIENT.get_verdicts(host, "vm", packets, window_size=1)) == {"forwarded"}


def check_case():
    with Cluster(
        relay_count=0, node_flags={"host": [f"--tcp-handshake-timeout-seconds={HANDSHAKE_TIMEOUT_SECONDS}"]}
    ) as cluster:
        decide_migration = lambda step: cluster.call_api("POST", f"/v1/vms/vm/migration/{step}", {"epoch": epoch})
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        first, second = (
            build_handshake(VM_ADDRESS, EXTERNAL_ADDRESS, port, 443, EGRESS) for port in (CLOSED_PORT, OPEN_PORT)
        )
        require(are_forwarded("host-0", [*first, second[0]]), "host-0 dropped a handshake")
        epoch, host = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"], "host-0"
        changes = [(build_tcp_frame(VM_ADDRESS, EXTERNAL_ADDRESS, CLOSED_PORT, 443, RST, 1001), EGRESS), *second[1:]]
        if IS_ABORT:
            require(cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", {"epoch": epoch}) == 200, "no release")
            require(cluster.call_agent("host-1", "GET", "/v1/vms/vm/open") == 200, "host-1 did not open its gate")
            require(are_forwarded("host-1", changes), "host-1 dropped a segment")
            decide_migration("cutover" if IS_CONTROL else "abort")
            host = "host-1" if IS_CONTROL else "host-0"
        else:
            cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
            require(are_forwarded("host-0", changes), "host-0 dropped a segment")
            if not IS_CONTROL:
                cluster.stop_nodes("host-0")
                # The kernel would still deliver what the dead agent has written to its socket.
                command = f"ss -K src {get_address('host-0')} dst {get_address('host-1')}"
                subprocess.run(command.split(), check=True, capture_output=True)
            cluster.block_links([])
            if IS_CONTROL:
                decide_migration("abort")
            else:
                cluster.start_nodes("host-0")
            is_open = lambda: cluster.call_agent("host-0", "GET", "/v1/vms/vm/open") == 200
            require(wait_until(is_open, 10) is not None, "host-0 did not open its gate")
        time.sleep(HANDSHAKE_TIMEOUT_SECONDS + 2)
        is_closed_admitted, is_open_admitted = (
            are_forwarded(host, [(build_tcp_frame(EXTERNAL_ADDRESS, VM_ADDRESS, 443, port, ACK, 5001, 1001), INGRESS)])
            for port in (CLOSED_PORT, OPEN_PORT)
        )
        return is_closed_admitted or not is_open_admitted, (
            f"{host} admits the closed connection: {is_closed_admitted}; the open one: {is_open_admitted}"
        )


run_case(check_case)
