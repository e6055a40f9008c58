"""A leader that is cut off from the dedicated witnesses keeps the leadership, because it reaches one more relay than the others.

Trigger: store-2 leads and reaches no dedicated witness. The other voters reach every witness, and two of three relays.
The store nodes could serve the whole fleet without any relay. host-0 is killed, and its VM's policy is changed.
Expected (Progress, docs/leases.md): the leader hands over, and the change is acknowledged after about one lease.
Got: 504 for as long as the links stay down.
`--single-relay` has one relay, which only store-2 reaches, and transfers the leadership to store-0 before the change.
store-0 then returns the leadership to store-2, so the operator has no remedy.
`--control` lets the other voters reach all relays.
"""

import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule

TIMEOUT_SECONDS = 20
HAS_SINGLE_RELAY = "--single-relay" in sys.argv


def check_promise():
    with Cluster(
        relay_count=1 if HAS_SINGLE_RELAY else 3, host_count=2, witness_count=3, lease_ms=2000, settle_seconds=1
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.run_client("cluster", "transfer-leadership", "store-2")
        links = [("store-2", witness) for witness in cluster.witnesses]
        if not IS_CONTROL:
            links += [("store-0", "relay-0"), ("store-1", "relay-0")]
        cluster.block_links(links + [link[::-1] for link in links])
        time.sleep(3)
        if HAS_SINGLE_RELAY:
            cluster.run_client("cluster", "transfer-leadership", "store-0", check=False)
            time.sleep(3)
        cluster.stop_nodes("host-0")
        start = time.monotonic()
        path = f"/v1/policies/acme.web?timeout_ms={TIMEOUT_SECONDS * 1000}"
        status, reply = cluster.send_request("PUT", path, {"rules": []})
        require(status in (200, 504), f"the change got {status}: {reply}")
        summary = f"the change got {status} after {time.monotonic() - start:.1f} s"
        return status == 504, f"{summary}; {cluster.get_status().get('leader')} leads; {reply.get('detail', '')}"


run_case(check_promise)
