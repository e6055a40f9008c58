"""While an isolated zone forwards under a revoked rule, the store reports that no change is waiting.

Trigger: zone a is isolated, and a rule of one of its VMs is revoked. The write gets 504 `committed`.
Expected (docs/api.md, Operations; docs/cli.md, Cluster): `GET /v1/changes` lists each waiting change, and `cluster status` shows and counts it.
Got: an empty list and `waiting_change_count` 0, although `GET /v1/changes/{revision}` says `committed`. No request lists the blocked revisions.
--control: the change waits for a paused host instead.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.rules import ALLOW_RULE
from driver.zone_cluster import ZoneWitnessCluster


def check_waiting_changes():
    with ZoneWitnessCluster() as cluster:
        cluster.create_vm("web", "host-0", [ALLOW_RULE])
        if IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, "host-0")
        else:
            cluster.isolate_zones("a")
            cluster.stores = ["store-1", "store-2"]
            cluster.wait_for_zone_state("a", "isolated")
        status, reply = cluster.send_request("PUT", "/v1/policies/acme.web?timeout_ms=1000", {"rules": []})
        require((status, reply.get("state")) == (504, "committed"), f"the revocation returned {status}: {reply}")
        revisions = [change["revision"] for change in cluster.call_api("GET", "/v1/changes")["items"]]
        waiting_count = cluster.get_status()["waiting_change_count"]
        state = cluster.send_request("GET", f"/v1/changes/{reply['revision']}?wait=false")[1]["state"]
        require(state == "committed", f"the change is {state}")
        has_bug = reply["revision"] not in revisions or waiting_count == 0
        return (
            has_bug,
            f"revision {reply['revision']} is {state}; listed: {revisions}; waiting_change_count: {waiting_count}",
        )


run_case(check_waiting_changes)
