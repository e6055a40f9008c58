#!/usr/bin/env python3
"""A `DELETE` that was answered 200 deletes a recreated VM when it is repeated with its `Idempotency-Key`.

Trigger: the VM's host is cut off, so a first `DELETE` gets 504. A second one, with key K, waits for it and gets 200 `enforced`. The VM
is created again and placed on another host. The second `DELETE` is then repeated with K.
Expected: the repeat takes effect once, and a write with `Epochwall-After: K` is accepted (docs/api.md: Writes, Pipelining).
Got: the repeat deletes the new VM. Before that, the successor gets 424 however often it is repeated, although K "has succeeded".
The control gives the first `DELETE` the key K too.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule


def check_promise():
    with Cluster(relay_count=0, lease_ms=2000) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("https", 443)])
        cluster.isolate_nodes("host-0")
        headers = {"Idempotency-Key": "deletion"}
        status, reply = cluster.send_request(
            "DELETE", "/v1/vms/web?timeout_ms=200", headers=headers if IS_CONTROL else None
        )
        require(status == 504, f"the first DELETE returned {status}: {reply}")
        status, answer = cluster.send_request("DELETE", "/v1/vms/web", headers=headers)
        require(status == 200, f"the second DELETE returned {status}: {answer}")

        spec = {"tenant": "acme", "policies": ["acme.web"]}
        successor_status, _ = cluster.send_request("PUT", "/v1/vms/web", spec, headers={"Epochwall-After": "deletion"})
        cluster.call_api("PUT", "/v1/vms/web", spec)
        cluster.call_api("POST", "/v1/vms/web/place", {"host": "host-1"})
        _, repeated_answer = cluster.send_request("DELETE", "/v1/vms/web", headers=headers)
        exists = cluster.send_request("GET", "/v1/vms/web")[0] == 200
        return not exists or successor_status != 200, (
            f"answer {answer}, repeated answer {repeated_answer}; the new VM exists: {exists}; "
            f"status of the successor: {successor_status}"
        )


run_case(check_promise)
