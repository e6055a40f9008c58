"""After a VM is given to another tenant, that tenant reads the previous tenant's packet counts.

Trigger: `PUT /v1/vms/{id}` changes the VM's tenant from acme to globex. globex sends `GET /v1/vms/{id}/drops`.
Expected: a tenant learns nothing of another tenant's traffic, so every counter is 0.
Got: the counts of acme's packets.
`--control` deletes the VM and creates it again for globex.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

PACKET_COUNT = 37


def contains_value(document, value):
    if isinstance(document, dict):
        return any(contains_value(item, value) for item in document.values())
    return document == value


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        for _ in range(PACKET_COUNT):
            require(cluster.is_forwarded("host-0", "web", 1000), "host-0 dropped a permitted packet")
        has_counted = lambda: contains_value(cluster.call_api("GET", "/v1/vms/web/drops"), PACKET_COUNT)
        require(wait_until(has_counted, 10) is not None, f"no counter reached {PACKET_COUNT}")
        if IS_CONTROL:
            cluster.call_api("DELETE", "/v1/vms/web")
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "globex", "policies": []})
        if IS_CONTROL:
            cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-0"})
        token = cluster.create_token("bob", "tenant", "globex")
        status, reply = cluster.send_request("GET", "/v1/vms/web/drops", token=token)
        require(status == 200, f"globex got {status}: {reply}")
        return contains_value(reply, PACKET_COUNT), f"acme had {PACKET_COUNT} packets, and globex got {reply}"


run_case(check_promise)
