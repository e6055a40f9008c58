#!/usr/bin/env python3
"""A tenant whose policy alternates between few and many sets makes the host drop another tenant's traffic.

Trigger: the tenant `busy` has 300 VMs on a host under one policy. With its own token, and waiting for each acknowledgement,
it replaces the policy alternately by one that names 4,000 sets and one that names 10. One more VM keeps the sets in use.
Expected (P6): the VM of the tenant `acme` on that host keeps forwarding.
Got: a VM that had at most 64 dependencies does not take turns, so one event builds all 300 gates. The host goes on
probation, and drops every VM's traffic.
--control: the smaller policy names 3,999 sets, so that the gates take turns.
--migrating N: as the control, but N of the VMs have a staged migration, which also exempted them from the turns.
"""

import argparse
import itertools
import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE, build_rule

EDIT_SECONDS, MAX_DROPPED_SECONDS = 25, 1


def build_policy(set_count):
    rules = [{**build_rule(f"r{index}", 1 + index), "source_set": f"busy.s{index}"} for index in range(set_count)]
    return {"rules": rules}


def check_neighbor(cluster, options):
    cluster.create_vm("neighbor", "host-0", [ALLOW_RULE])
    token = cluster.run_client("token", "create", "busy", "--tenant", "busy").stdout.strip()
    large_policy, small_policy = build_policy(options.sets), build_policy(options.small_sets)
    sets = [
        {"id": f"busy.s{index}", "addresses": [f"11.{index >> 8}.{index & 255}.1"]} for index in range(options.sets)
    ]
    policies = [{"id": "busy.web", **small_policy}, {"id": "busy.all", **large_policy}]
    cluster.call_api("POST", "/v1/bulk", {"address_sets": sets, "policies": policies})
    for index in range(options.vms + 1):
        specification = {"tenant": "busy", "policies": ["busy.web" if index else "busy.all"]}
        cluster.call_api("PUT", f"/v1/vms/busy-{index}", specification)
        cluster.call_api("POST", f"/v1/vms/busy-{index}/place", {"host": "host-0"})
    for index in range(1, options.migrating + 1):
        cluster.call_api("POST", f"/v1/vms/busy-{index}/migration", {"target": "host-1"})
    prober, deadline = Prober(cluster, "host-0", "neighbor", interval=0.02), time.monotonic() + EDIT_SECONDS
    edit_count = 0
    for policy in itertools.cycle([large_policy, small_policy]):
        if time.monotonic() > deadline:
            break
        edit_count += 1
        status, reply = cluster.send_request("PUT", "/v1/policies/busy.web", policy, token=token)
        if status not in (200, 429):
            raise RuntimeError(f"the edit returned {status}: {reply}")
    prober.stop()
    dropped_seconds = sum(
        end - start for (start, verdict), (end, _) in itertools.pairwise(prober.samples) if verdict in (1, 2)
    )
    is_on_probation = cluster.call_api("GET", "/v1/hosts/host-0")["is_on_probation"]
    summary = f"during {edit_count} edits, another tenant's permitted traffic was dropped for {dropped_seconds:.1f} s"
    return dropped_seconds > MAX_DROPPED_SECONDS, f"{summary}; is_on_probation: {is_on_probation}"


def check_case():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    for name, default in [("--sets", 4000), ("--small-sets", 10), ("--vms", 300), ("--migrating", 0)]:
        parser.add_argument(name, type=int, default=default)
    options = parser.parse_args()
    if options.control or options.migrating:
        options.small_sets = options.sets - 1
    with Cluster(host_count=2 if options.migrating else 1) as cluster:
        return check_neighbor(cluster, options)


run_case(check_case)
