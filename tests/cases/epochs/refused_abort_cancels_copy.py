#!/usr/bin/env python3
"""An abort that is refused with a 4xx has already told both hosts to cancel the migration's copy, and to start no other.

Trigger: a staged migration gets an abort whose `Epochwall-After` names a write that never arrived, so it is refused with 424.
Expected (docs/api.md, Writes): a 4xx without `state` has changed nothing, so the hypervisor may still copy the guest.
Got: the hosts answer each report of a copy with `is_abort_requested`, on which libvirt's hook refuses the migration.
--reused-key: the abort has the `Idempotency-Key` of another request, and gets 422. --control: it has a wrong `If-Match`, and gets 412.
"""

import json
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE


def check_case():
    with Cluster(relay_count=1) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        path, key = "/v1/vms/vm/migration", {"Idempotency-Key": "staging"}
        epoch = cluster.send_request("POST", path, {"target": "host-1"}, headers=key)[1]["epoch"]
        headers = key if "--reused-key" in sys.argv else {"Epochwall-After": "lost"}
        headers = {"If-Match": '"1"'} if IS_CONTROL else headers
        status, reply = cluster.send_request("POST", f"{path}/abort", {"epoch": epoch}, headers=headers)
        require(400 <= status < 500 and "state" not in reply, f"the abort got {status}: {reply}")
        answers = [
            json.loads(cluster.request_agent(host, "POST", "/v1/vms/vm/copy", {"epoch": epoch, "timeout_ms": 0})[1])
            for host in cluster.hosts
        ]
        return any(answer["is_abort_requested"] for answer in answers), f"the abort got {status}; the hosts: {answers}"


run_case(check_case)
