#!/usr/bin/env python3
"""Writes that take no body ignore one, so a request with unknown body fields deletes a VM or a whole address set.

Trigger: `DELETE /v1/vms/web {"dry_run": true}`, `DELETE /v1/address-sets/acme.office {"remove": [...]}` and
`PUT /v1/hosts/host-0/cordon {"cordoned": false}`.
Expected (docs/api.md): 400, as for an unknown field of any other body. Got: 200; both resources are deleted, and the host is cordoned.
--control: the same fields as query parameters.
"""

import urllib.parse

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster

REQUESTS = [
    ("DELETE", "/v1/vms/web", {"dry_run": True}),
    ("DELETE", "/v1/address-sets/acme.office", {"remove": ["192.0.2.1"]}),
    ("PUT", "/v1/hosts/host-0/cordon", {"cordoned": False}),
]


def check_case():
    with DevCluster(host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [])
        cluster.call_api("PUT", "/v1/address-sets/acme.office", {"addresses": ["192.0.2.1", "192.0.2.2"]})
        statuses = [
            (
                cluster.send_request(method, f"{path}?{urllib.parse.urlencode(fields)}")
                if IS_CONTROL
                else cluster.send_request(method, path, fields)
            )[0]
            for method, path, fields in REQUESTS
        ]
        deleted_paths = [
            path for method, path, _ in REQUESTS if method == "DELETE" and cluster.send_request("GET", path)[0] == 404
        ]
        return statuses != [400] * len(
            REQUESTS
        ), f"the statuses are {statuses}, and the deleted resources are {deleted_paths}"


run_case(check_case, has_bridge=True)
