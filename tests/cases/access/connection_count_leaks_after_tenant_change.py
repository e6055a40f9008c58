"""After a change of tenant and a live migration, the new tenant reads the previous tenant's number of connections.

Trigger: acme's VM tracks 37 flows, and is given to globex. It then migrates, and globex sends `GET /v1/vms/{id}/drops`.
Expected (docs/api.md, Drops): `connections` stays 0, as it is before the migration.
Got: 37. A takeover or a graceful restart of the agent has the same effect.
`--restart` restarts the agent in place of the migration, and `--stopped` also changes the tenant while it is stopped.
`--control` leaves out the migration.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.probes import FORWARDED
from driver.rules import build_rule
from driver.waiting import wait_until

FLOW_COUNT = 37


def check_promise():
    with Cluster(relay_count=0, host_count=2) as cluster:
        token = cluster.create_token("bob", "tenant", "globex")
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        for index in range(FLOW_COUNT):
            verdict = cluster.send_probe("host-0", "web", 1000, remote_port=40000 + index)[0]
            require(verdict == FORWARDED, "host-0 dropped a permitted packet")
        has_counted = lambda: cluster.call_api("GET", "/v1/vms/web/drops")["connections"] == FLOW_COUNT
        require(wait_until(has_counted, 10) is not None, f"connections did not reach {FLOW_COUNT}")
        if "--stopped" in sys.argv:
            cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "globex", "policies": []})
        if "--restart" in sys.argv:
            cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        if {"--restart", "--stopped"} & set(sys.argv):
            cluster.start_nodes("host-0")
            is_open = lambda: cluster.call_agent("host-0", "GET", "/v1/vms/web/open") == 200
            require(wait_until(is_open, 15) is not None, "host-0 did not open its gate")
        elif not IS_CONTROL:
            epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
            cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": epoch})
        status, reply = cluster.send_request("GET", "/v1/vms/web/drops", token=token)
        require(status == 200, f"globex got {status}: {reply}")
        return reply["connections"] != 0, f"acme had {FLOW_COUNT} flows, and globex got {reply}"


run_case(check_promise)
