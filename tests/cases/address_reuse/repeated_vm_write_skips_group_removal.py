#!/usr/bin/env python3
"""A write that removes a VM from a group is answered 200 `enforced` while a host still admits the VM as a member.

Trigger: host-1, whose VM admits the group, is cut off. A tenant detaches the group's policy from a VM on host-0, and gets 504.
The orchestrator then changes another field of that VM. The tenant sends the same detachment again, with a new idempotency key.
Expected: 200 `enforced` only once host-1 has applied the removal or lost its lease (P1, docs/rules.md: Groups).
Got: 200 `enforced` within milliseconds, and host-1 forwards new connections from the VM's address for the rest of its lease.
The control leaves out the orchestrator's write.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import read_clock, wait_until
from driver.workloads import create_group_scenario, is_group_member_admitted


def check_promise():
    with Cluster(relay_count=0) as cluster:
        create_group_scenario(cluster)
        tenant_token = cluster.create_token("alice", "tenant", "acme")
        orchestrator_token = cluster.create_token("scheduler", "orchestrator")
        cluster.isolate_nodes("host-1")
        status, reply = cluster.send_request(
            "PATCH", "/v1/vms/client?timeout_ms=300", {"policies": []}, token=tenant_token
        )
        require((status, reply.get("state")) == (504, "committed"), f"the first detachment returned {status}: {reply}")
        if not IS_CONTROL:
            status, reply = cluster.send_request(
                "PATCH", "/v1/vms/client?wait=false", {"dhcp_servers": ["10.0.0.1"]}, token=orchestrator_token
            )
            require(status == 202, f"the write of dhcp_servers returned {status}: {reply}")
        start = read_clock()
        status, reply = cluster.send_request("PATCH", "/v1/vms/client", {"policies": []}, token=tenant_token)
        duration = read_clock() - start
        require(status == 200, f"the repeated detachment returned {status}: {reply}")
        is_admitted = is_group_member_admitted(41000)
        source_ports = iter(range(42000, 43000))
        admitted_seconds = (
            wait_until(lambda: not is_group_member_admitted(next(source_ports)), 10) if is_admitted else 0
        )
        return bool(
            is_admitted
        ), f"{status} {reply} after {duration:.3f} s; host-1 then admitted the VM for {admitted_seconds:.1f} s"


run_case(check_promise)
