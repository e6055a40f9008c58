"""After an abort while the source's agent is down, a UDP flow from the target survives its rule's revocation.

Trigger: host-0 releases the VM, and a peer opens a flow on host-1. The agent of host-0 is stopped, the migration is aborted,
and that agent starts again. The guest replies, and then the ingress rule is removed with 200. host-1 and every link stay healthy.
Expected (Connections): host-0 drops the peer's packets from the acknowledgement on.
Got: it has refused the table of host-1 and takes its own for complete, so it forwards them for the life of the flow.
`--control` starts the agent before the abort.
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
    with Cluster(relay_count=0) as cluster:
        is_open = lambda host: cluster.call_agent(host, "GET", "/v1/vms/vm/open") == 200
        send_reply = lambda host: cluster.send_probe(host, "vm", VM_PORT, EGRESS)[0] == FORWARDED
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        epoch = {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]}
        require(cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", epoch) == 200, "the release failed")
        require(is_open("host-1"), "host-1 did not open its gate")
        require(cluster.is_forwarded("host-1", "vm", VM_PORT) and send_reply("host-1"), "host-1 dropped the exchange")
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        if IS_CONTROL:
            cluster.start_nodes("host-0")
            time.sleep(2)
        status, reply = cluster.send_request("POST", "/v1/vms/vm/migration/abort?timeout_ms=1000", epoch)
        require(status == 200 or reply.get("state") == "committed", f"the abort returned {status}: {reply}")
        if not IS_CONTROL:
            cluster.start_nodes("host-0")
        require(wait_until(lambda: send_reply("host-0"), 15) is not None, "host-0 dropped the guest's reply")
        time.sleep(3)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        seconds = cluster.measure_forwarding("host-0", "vm", VM_PORT, 3)
        return (
            seconds > 0,
            f"host-0 forwarded the revoked flow for {seconds:.1f} s of the 3 s after the acknowledgement",
        )


run_case(check_case)
