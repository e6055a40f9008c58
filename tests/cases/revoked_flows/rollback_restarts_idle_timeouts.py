"""Each abort after a release restarts the idle timeout of every connection of the VM.

Trigger: the guest sends one UDP packet; the timeout is 4 s. Every 2.5 s, a migration is staged, released and aborted, as in
a rollback of `vm migrate` after its handoff.
Expected (docs/packets.md: "Only a forwarded packet restarts a timeout"): after 10 s, the peer's packet needs an ingress rule.
Got: it is forwarded.
`--control` aborts without the release.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE
from driver.waiting import read_clock

VM_PORT, UDP_TIMEOUT_SECONDS, ROUND_COUNT, ROUND_SECONDS = 5000, 4, 3, 2.5


def check_case():
    with Cluster(relay_count=0, node_flags={"host": [f"--udp-timeout-seconds={UDP_TIMEOUT_SECONDS}"]}) as cluster:
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        require(cluster.send_probe("host-0", "vm", VM_PORT, EGRESS)[0] == FORWARDED, "host-0 dropped the first packet")
        start = read_clock()
        for _ in range(ROUND_COUNT):
            time.sleep(ROUND_SECONDS)
            body = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
            if not IS_CONTROL:
                require(cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", body) == 200, "the release failed")
                require(cluster.call_agent("host-1", "GET", "/v1/vms/vm/open") == 200, "host-1 did not open its gate")
            cluster.call_api("POST", "/v1/vms/vm/migration/abort", body)
        time.sleep(ROUND_SECONDS)
        is_forwarded = cluster.is_forwarded("host-0", "vm", VM_PORT)
        return is_forwarded, (
            f"after {read_clock() - start:.1f} s without a packet and with a timeout of {UDP_TIMEOUT_SECONDS} s, "
            f"the peer's packet is forwarded: {is_forwarded}"
        )


run_case(check_case)
