"""The entries of a late table count for the new tenant, although they are from before the change of tenant.

Trigger: acme's VM gets 37 flows on host-0 while the link to the staged host-1 is down. It is cut over and given to globex.
The link returns, and the table arrives.
Expected (docs/api.md, Drops; 27ec31c): `connections` stays 0.
Got: 37.
`--control` has no fault.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.probes import FORWARDED
from driver.rules import build_rule
from driver.waiting import wait_until

FLOW_COUNT = 37


def check_case():
    with Cluster(relay_count=0, host_count=2) as cluster:
        token = cluster.create_token("bob", "tenant", "globex")
        get_count = lambda: cluster.send_request("GET", "/v1/vms/web/drops", token=token)[1]["connections"]
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        cluster.block_links([] if IS_CONTROL else [("host-0", "host-1"), ("host-1", "host-0")])
        for index in range(FLOW_COUNT):
            verdict = cluster.send_probe("host-0", "web", 1000, remote_port=40000 + index)[0]
            require(verdict == FORWARDED, "host-0 dropped a permitted packet")
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": epoch})
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "globex", "policies": []})
        require(get_count() == 0, "connections is not 0 after the change of tenant")
        cluster.block_links([])
        has_leak = wait_until(get_count, 6, 0.2) is not None
        return has_leak, f"acme had {FLOW_COUNT} flows, and globex reads {get_count()} connections"


run_case(check_case)
