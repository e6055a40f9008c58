"""After a cold move, a rule change drops new outbound UDP flows that no rule version of the dead host could have admitted.

Trigger: a VM that has only ever had an egress rule is placed on host-1, because host-0 has died. Afterwards, its tenant allows
ingress from every address, and removes that rule again.
Expected (P6): the guest's DNS queries pass, because every rule version allows them, and host-0 never had the ingress rule.
Got: each is dropped as connection_revoked until 180 s after the move.
`--control` keeps host-0 running. `--measure` waits for the end of the drops.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED, VERDICT_NAMES
from driver.rules import EGRESS_RULE
from driver.waiting import wait_until

INGRESS_RULE = {"id": "inbound", "priority": 10, "direction": "ingress", "action": "allow"}


def check_case():
    with Cluster(relay_count=0, lease_ms=2000) as cluster:
        send_query = lambda port: cluster.send_probe("host-1", "vm", port, EGRESS, remote_port=53)[0]
        cluster.create_vm("vm", "host-0", [EGRESS_RULE])
        if not IS_CONTROL:
            cluster.stop_nodes("host-0")
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-1", "expected_epoch": epoch})
        require(wait_until(lambda: send_query(30000) == FORWARDED, 10) is not None, "host-1 drops the first query")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [INGRESS_RULE]})
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["inbound"]})
        verdicts = [send_query(port) for port in range(30001, 30021)]
        dropped = [VERDICT_NAMES[verdict] for verdict in verdicts if verdict not in (FORWARDED, None)]
        if "--measure" in sys.argv:
            print("seconds until a query passes:", wait_until(lambda: send_query(31000) == FORWARDED, 220, 1))
        return bool(dropped), f"host-1 dropped {len(dropped)} of 20 permitted DNS queries {sorted(set(dropped))}"


run_case(check_case)
