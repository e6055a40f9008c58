"""A late table counts as complete once its VM gets a new epoch in a restart, so a UDP flow survives its rule's revocation.

Trigger: a peer opens a flow on host-0 while the link to the staged host-1 is down, and the VM is cut over. It is then staged on
host-2, and the agent of host-1 restarts gracefully, which returns the VM to host-1 at a new epoch. The link returns, the guest
replies, and the ingress rule is removed with 200.
Expected (Connections; docs/packets.md, A late table): host-1 drops the peer's packets from the acknowledgement on.
Got: it refuses the late table and takes its own for complete, so it forwards them for the life of the flow.
`--control` restarts the agent without the second staging.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000


def check_case():
    with Cluster(relay_count=0, host_count=3) as cluster:
        stage_vm = lambda target: cluster.call_api("POST", "/v1/vms/vm/migration", {"target": target})["epoch"]
        send_reply = lambda host: cluster.send_probe(host, "vm", VM_PORT, EGRESS)[0] == FORWARDED
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        epoch = stage_vm("host-1")
        cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        require(cluster.is_forwarded("host-0", "vm", VM_PORT) and send_reply("host-0"), "host-0 dropped the exchange")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        if not IS_CONTROL:
            stage_vm("host-2")
        cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        cluster.start_nodes("host-1")
        is_open = lambda: cluster.call_agent("host-1", "GET", "/v1/vms/vm/open") == 200
        require(wait_until(is_open, 15) is not None, "host-1 did not open its gate")
        cluster.block_links([])
        time.sleep(8)
        require(send_reply("host-1"), "host-1 dropped the guest's reply")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        seconds = cluster.measure_forwarding("host-1", "vm", VM_PORT, 3)
        return (
            seconds > 0,
            f"host-1 forwarded the revoked flow for {seconds:.1f} s of the 3 s after the acknowledgement",
        )


run_case(check_case)
