#!/usr/bin/env python3
"""`host fence` refuses a powered-off host as "still renewing its lease" in the one situation that the command is for.

Trigger: host-1 joins a running cluster, so only dedicated witnesses ever renew it. It then loses power, together with the
dedicated witnesses. A change to its VM is 504 with `blocking_witnesses`, and the operator runs `host fence`.
Expected: the fence is accepted, because the host has not renewed for over a lease.
Got: 409 `host-live`, and `host get` shows it live. An unknown silence counts as zero until its relays' TCP links time out.
--control kills only the agent, so that its kernel closes those links.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import ALLOW_RULE
from driver.waiting import read_clock


def fence_powered_off_host():
    with Cluster(relay_count=2, host_count=1, witness_count=3, settle_seconds=6) as cluster:
        cluster.issue_certificates("agent", "host-1")
        cluster.hosts.append("host-1")
        cluster.start_nodes("host-1")
        cluster.wait_until_ready(timeout=40)
        cluster.create_vm("vm", "host-1", [ALLOW_RULE])
        if not IS_CONTROL:
            cluster.isolate_nodes("host-1")
        cluster.stop_nodes("host-1", *cluster.witnesses)
        stopped_at = read_clock()
        status, reply = cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=7000", {"rules": []})
        if status != 504:
            raise RuntimeError(f"the change returned {status}: {reply}")
        refusals = []
        while read_clock() < stopped_at + 40:
            age = read_clock() - stopped_at
            status, reply = cluster.send_request(
                "POST", "/v1/hosts/host-1/fence", {"session": cluster.get_host("host-1")["session"]}
            )
            if status != 409:
                break
            refusals.append((round(age, 1), reply["detail"]))
            time.sleep(0.5)
        return bool(
            refusals
        ), f"{len(refusals)} fences were refused; the last, with its seconds after the power loss: {refusals[-1:]}"


run_case(fence_powered_off_host)
