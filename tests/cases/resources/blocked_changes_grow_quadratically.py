#!/usr/bin/env python3
"""While changes wait for a host, the memory of every store node grows with the square of their number.

Trigger: the policy `busy.web` admits its own group, and one of its VMs runs on host-2. That host and two of the three dedicated
witnesses are killed, so the changes that touch the host wait (docs/leases.md, Limits). For 90 s the tenant attaches the policy
to its other VMs and detaches it again, 180 times a second with `?wait=false`. The default quota is 200 writes a second.
Expected (docs/performance.md, Sizing: a store node needs 4 GiB at 600,000 VMs; docs/api.md, Overload: "Changes that wait for a
failed host delay no other write"): 16,000 waiting changes take a few MiB, or further ones are refused. The script accepts 400 MiB.
Got: each store node grows by 1.2 GiB in 90 s, and four times as much in twice the time. Each change stores a list of all earlier
unacknowledged detachments of the policy.
--control: the witnesses keep running, so the host is waited out after one lease.
--kill-leader: afterwards, also reports how long another tenant's change takes after the leader's death.
Options: --rate N, --seconds N.
"""

import argparse

from driver.case import run_case
from driver.errors import require
from driver.load import LoadCluster, run_in_background
from driver.overload import send_paced_requests
from driver.rules import BASE_RULE, build_rule
from driver.waiting import wait_until

WINDOW_SECONDS, FAILOVER_TIMEOUT_SECONDS = 15, 120
VM_COUNT = 100
MAX_GROWTH_MIB = 400


def parse_options():
    parser = argparse.ArgumentParser()
    for name in ("--control", "--kill-leader"):
        parser.add_argument(name, action="store_true")
    for name, default in [("--rate", 180), ("--seconds", 90)]:
        parser.add_argument(name, type=int, default=default)
    return parser.parse_args()


def create_group(cluster):
    cluster.call_api("PUT", "/v1/policies/busy.web", {"rules": [build_rule("peers", 7946, source_group="busy.web")]})
    vms = [{"id": "peer", "tenant": "busy", "policies": ["busy.web"], "addresses": ["10.0.1.1"], "host": "host-2"}]
    vms += [
        {"id": f"web-{index}", "tenant": "busy", "policies": [], "addresses": [f"10.0.0.{1 + index}"], "host": "host-1"}
        for index in range(VM_COUNT)
    ]
    cluster.call_api("POST", "/v1/bulk", {"policies": [], "vms": vms})
    cluster.wait_for_gate("host-2", "peer")


def report_failover(cluster, token):
    follower = next(store for store in cluster.stores if store != cluster.leader)
    cluster.stop_nodes(cluster.leader)
    body = {"rules": [BASE_RULE, build_rule("failover", 1)]}

    def is_acknowledged():
        return cluster.send_request("PUT", "/v1/policies/neighbor.main", body, store=follower, token=token)[0] == 200

    seconds = wait_until(is_acknowledged, FAILOVER_TIMEOUT_SECONDS)
    print(f"seconds from the leader's death until another tenant's change was acknowledged: {seconds}", flush=True)


def check_case():
    options = parse_options()
    with LoadCluster(host_count=3) as cluster:
        neighbor_token = cluster.create_tenant("neighbor", ["host-0"])
        busy_token = cluster.create_tenant_token("busy")
        create_group(cluster)
        cluster.stop_nodes("host-2", *([] if options.control else cluster.list_nodes("witness")[:2]))

        def build_request(index):
            body = {"policies": [] if index // VM_COUNT % 2 else ["busy.web"]}
            return "PATCH", f"/v1/vms/web-{index % VM_COUNT}?wait=false", body, busy_token

        def send_edits():
            return cluster.run_async(send_paced_requests(cluster, build_request, options.rate, options.seconds, 16))[0]

        def list_memory_mib():
            return [cluster.get_memory_mib(store) for store in cluster.stores]

        start_mib, start_revision = list_memory_mib(), cluster.get_status()["revision"]
        with run_in_background(send_edits, "the statuses of the busy tenant's edits"):
            for window in range(1, options.seconds // WINDOW_SECONDS + 1):
                (latencies,) = cluster.run_async(
                    cluster.measure_changes("neighbor", neighbor_token, WINDOW_SECONDS, 10)
                )
                print(
                    f"{window * WINDOW_SECONDS} s: the store nodes have {list_memory_mib()} MiB; "
                    f"another tenant's changes: {latencies}",
                    flush=True,
                )
        growth_mib = [end - start for start, end in zip(start_mib, list_memory_mib(), strict=True)]
        require(cluster.get_status()["revision"] > start_revision + 100, "fewer than 100 edits were accepted")
        if options.kill_leader:
            report_failover(cluster, neighbor_token)
        return max(growth_mib) > MAX_GROWTH_MIB, f"the store nodes grew by {growth_mib} MiB in {options.seconds} s"


run_case(check_case)
