#!/usr/bin/env python3
"""On a store that commits other writes, a gap drops DNS for a revocation that is older than the UDP timeout by up to a third of it.

Trigger: another policy is written five times a second. The observe mode of ten VMs ends at intervals of 2 s. Each is unplaced and placed on
    the other host 3 s after its UDP timeout has passed. The timeout is 40 s, not 180 s. There is no fault.
Expected (docs/packets.md, Gaps: a packet whose reverse has "not been `allow` within the timeout" is judged as without a gap; `epochwall check`
    allows 2 s more): the queries of every VM are forwarded.
Got: `connection_revoked` for those of several VMs.
--control: the other policy is not written, and the VMs change 12 s apart, so that the store keeps each checkpoint.
"""

import threading
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.gaps import build_timeout_flags, create_gap, list_query_violations, sleep_until
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import read_clock

TIMEOUT_SECONDS, MARGIN_SECONDS = 40, 3
VM_COUNT, INTERVAL_SECONDS = (3, 12) if IS_CONTROL else (10, 2)


def write_other_policy(cluster, is_finished):
    port = 1
    while not is_finished.wait(0.2):
        port += 1
        cluster.call_api("PUT", "/v1/policies/other.policy", {"rules": [build_rule("service", port)]})


def list_violations():
    with Cluster(relay_count=2, witness_count=3, node_flags=build_timeout_flags(TIMEOUT_SECONDS)) as cluster:
        vms, ended_at, violations = [f"vm-{index}" for index in range(VM_COUNT)], {}, []
        for vm in vms:
            cluster.create_vm(vm, "host-0", [EGRESS_RULE], mode="observe")
        is_finished = threading.Event()
        if not IS_CONTROL:
            threading.Thread(target=write_other_policy, args=(cluster, is_finished), daemon=True).start()
        for vm in vms:
            time.sleep(INTERVAL_SECONDS)
            cluster.call_api("PATCH", f"/v1/vms/{vm}", {"mode": "enforce"})
            ended_at[vm] = read_clock()
        for vm in vms:
            sleep_until(ended_at[vm] + TIMEOUT_SECONDS + MARGIN_SECONDS)
            create_gap(cluster, vm, "host-1")
            violations += list_query_violations("host-1", vm, f"{vm} after {read_clock() - ended_at[vm]:.1f} s", 1)
        is_finished.set()
        return violations


run_case(list_violations)
