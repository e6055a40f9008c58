"""A zone whose hosts all answer is declared `isolated` when the store nodes lose their links to its witnesses.

Trigger: only the links between the store nodes and the three witnesses of zone b are cut, as by a wrong firewall rule. Every host
runs, renews its lease at those witnesses, and applies each change through its relay.
Expected (docs/zones.md, Zone witnesses): a zone is isolated only when the leader reaches "neither a majority of the zone's witnesses
nor most of its hosts". So its changes are acknowledged, and its hosts can be evacuated.
Got: the zone is `isolated` until the links return. Each of its changes gets 504, and each migration 409 `zone-isolated`.
--control: the witnesses of zone b are stopped instead, so that the leader does not reach them either.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.zone_cluster import ZoneWitnessCluster

OBSERVATION_SECONDS, ADDED_PORT = 20, 1001


def check_zone_state():
    with ZoneWitnessCluster(hosts_per_zone=2) as cluster:
        cluster.create_vm("web", "host-1", [ALLOW_RULE])
        witnesses = cluster.list_zone_nodes("b", "witness")
        if IS_CONTROL:
            cluster.stop_nodes(*witnesses)
        else:
            cluster.block_both_directions(cluster.stores, witnesses)
        time.sleep(OBSERVATION_SECONDS)
        require(cluster.is_forwarded("host-1", "web", ALLOWED_PORT), "host-1 does not forward")
        violations = []
        if (state := cluster.get_zone_states()["b"]) != "connected":
            violations.append(f"zone b is {state} after {OBSERVATION_SECONDS} s")
        patch = {"add": [build_rule("added", ADDED_PORT)]}
        status, reply = cluster.send_request("PATCH", "/v1/policies/acme.web?timeout_ms=10000", patch)
        time.sleep(1)
        if status != 200:
            is_applied = cluster.is_forwarded("host-1", "web", ADDED_PORT)
            violations.append(f"a change got {status} ({reply.get('detail')}), and host-1 has applied it: {is_applied}")
        result = cluster.run_cli("host", "evacuate", "host-1", "--to", "host-4", "--firewall-only")
        print(cluster.run_cli("host", "list", "--zone", "b").stdout, result.stdout, sep="", flush=True)
        if result.returncode:
            violations.append(f"the evacuation of host-1 exited with {result.returncode}")
        return violations


run_case(check_zone_state)
