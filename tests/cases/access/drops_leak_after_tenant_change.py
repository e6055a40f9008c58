#!/usr/bin/env python3
"""After a VM is given to another tenant, that tenant reads the previous tenant's dropped packets and policy ids.

Trigger: `PUT /v1/vms/{id}` changes the VM's tenant from acme to globex. globex sends `GET /v1/vms/{id}/drops`.
Expected: a tenant learns nothing of another tenant's policies or traffic (docs/api.md: Operations).
Got: the addresses and ports of acme's packets, and the id of acme's policy.
The control deletes the VM and creates it again for globex.
"""

import json
import time

from driver.addresses import REMOTE_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_promise():
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("ssh", 22, action="deny")])
        cluster.send_probe("host-0", "web", 22)
        time.sleep(0.5)
        require(cluster.call_api("GET", "/v1/vms/web/drops")["drops"], "the host recorded no drop")
        if IS_CONTROL:
            cluster.call_api("DELETE", "/v1/vms/web")
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "globex", "policies": []})
        if IS_CONTROL:
            cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-0"})
        status, reply = cluster.send_request(
            "GET", "/v1/vms/web/drops", token=cluster.create_token("bob", "tenant", "globex")
        )
        text = json.dumps(reply.get("drops"))
        return "acme.web" in text or REMOTE_ADDRESS in text, f"globex got {status} with the drops {text}"


run_case(check_promise)
