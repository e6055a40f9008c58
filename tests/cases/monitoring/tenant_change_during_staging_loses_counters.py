"""If a VM changes its tenant while its migration is staged, the cutover discards the new tenant's counters and drops.

Trigger: a migration is staged, the VM is given to globex, its source drops 5 packets, and the migration is cut over.
Expected (docs/api.md, Drops: "Counters and drops follow a live migration"): the 5 drops.
Got: none.
`--control` changes the tenant before the staging.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

DROP_COUNT = 5


def check_promise():
    with Cluster(relay_count=0, host_count=2) as cluster:
        change_tenant = lambda: cluster.call_api("PUT", "/v1/vms/web", {"tenant": "globex", "policies": []})
        get_traffic = lambda: cluster.call_api("GET", "/v1/vms/web/drops")
        has_drops = lambda: get_traffic()["ingress"]["dropped"].get("no_matching_rule") == DROP_COUNT
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        if IS_CONTROL:
            change_tenant()
        epoch = cluster.call_api("POST", "/v1/vms/web/migration", {"target": "host-1"})["epoch"]
        if not IS_CONTROL:
            change_tenant()
        for _ in range(DROP_COUNT):
            cluster.send_probe("host-0", "web", 23)
        require(wait_until(has_drops, 10) is not None, f"the source did not count {DROP_COUNT} drops")
        cluster.call_api("POST", "/v1/vms/web/migration/cutover", {"epoch": epoch})
        is_lost = wait_until(has_drops, 3) is None
        traffic = get_traffic()
        return is_lost, f"after the cutover, ingress is {traffic['ingress']}, with {len(traffic['drops'])} records"


run_case(check_promise)
