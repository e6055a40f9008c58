#!/usr/bin/env python3
"""One tenant's edits on the target host make the source refuse the release of another tenant's VM.

Trigger: the tenant `busy` has 1,000 running VMs on host-1 under a policy with 4,000 sets, and keeps editing its references.
A VM of the tenant `acme`, whose policy names 100 sets, is staged from host-0 to host-1. One of its sets changes 10 times a second.
Expected (Progress, docs/architecture.md): `local release` succeeds, because the target has indexed each version of that VM within milliseconds.
Got: the staged VM waits for a round of the other tenant's gates, so the release returns 409.
--control: the tenant `busy` makes no edits.
"""

import argparse
import itertools
import threading
import time

from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule


def build_policy(tenant, set_count):
    rules = [{**build_rule(f"r{index}", 1 + index), "source_set": f"{tenant}.s{index}"} for index in range(set_count)]
    return {"rules": rules}


def create_tenant(cluster, tenant, set_count, vm_count, host):
    sets = [
        {"id": f"{tenant}.s{index}", "addresses": [f"11.{index >> 8}.{index & 255}.1"]} for index in range(set_count)
    ]
    policies = [{"id": f"{tenant}.web", **build_policy(tenant, set_count)}]
    cluster.call_api("POST", "/v1/bulk", {"address_sets": sets, "policies": policies})
    for index in range(vm_count):
        cluster.call_api("PUT", f"/v1/vms/{tenant}-{index}", {"tenant": tenant, "policies": [f"{tenant}.web"]})
        cluster.call_api("POST", f"/v1/vms/{tenant}-{index}/place", {"host": host})


def run_edits(cluster, path, bodies, interval, stop_event):
    for body in bodies:
        if stop_event.wait(interval):
            return
        cluster.send_request("PUT", f"{path}?wait=false", body)


def check_releases(cluster, options):
    create_tenant(cluster, "acme", 100, options.releases, "host-0")
    create_tenant(cluster, "busy", options.sets, options.vms, "host-1")
    vms = [f"acme-{index}" for index in range(options.releases)]
    epochs = [cluster.call_api("POST", f"/v1/vms/{vm}/migration", {"target": "host-1"})["epoch"] for vm in vms]
    stop_event = threading.Event()
    addresses = ({"addresses": [f"12.0.{index >> 8}.{index & 255}"]} for index in itertools.count())
    edits = [("/v1/address-sets/acme.s0", addresses, options.set_interval)]
    if not options.control:
        policies = itertools.cycle([build_policy("busy", options.sets - 1), build_policy("busy", options.sets)])
        edits.append(("/v1/policies/busy.web", policies, options.policy_interval))
    threads = [threading.Thread(target=run_edits, args=(cluster, *edit, stop_event), daemon=True) for edit in edits]
    [thread.start() for thread in threads]
    time.sleep(2)
    results = []
    for vm, epoch in zip(vms, epochs, strict=True):
        start = time.monotonic()
        status = cluster.call_agent("host-0", "POST", f"/v1/vms/{vm}/release", {"epoch": epoch})
        results.append((status, round((time.monotonic() - start) * 1000)))
        time.sleep(0.23)
    stop_event.set()
    [thread.join() for thread in threads]
    print("status and milliseconds of each release:", results)
    refusal_count = sum(status == 409 for status, _ in results)
    return refusal_count > 0, f"{refusal_count} of {len(results)} releases were refused"


def check_case():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    for name, default in [
        ("--sets", 4000),
        ("--vms", 1000),
        ("--releases", 12),
        ("--set-interval", 0.1),
        ("--policy-interval", 0.3),
    ]:
        parser.add_argument(name, type=type(default), default=default)
    options = parser.parse_args()
    with Cluster() as cluster:
        return check_releases(cluster, options)


run_case(check_case)
