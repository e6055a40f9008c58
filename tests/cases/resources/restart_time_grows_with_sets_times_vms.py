#!/usr/bin/env python3
"""After an agent's crash, its gates stay closed for a time that grows with the product of the host's sets and its closed VMs.

Trigger: one tenant. A host has 8 VMs whose policy names 2,500 sets, and 1,500 VMs whose policy names one set that is fetched last.
Expected: every gate reopens within about a second. The limit here is 2.5 s.
Got: several seconds, with the agent's event thread busy.
--control: the 1,500 VMs name a set that is fetched first.
--shared: all 1,508 VMs have the policy with the 2,500 sets.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.frames import EGRESS, UDP
from driver.probes import send_packet
from driver.rules import build_rule
from driver.waiting import read_clock, wait_until

MAX_OUTAGE_SECONDS = 2.5
VM_COUNT, LARGE_VM_COUNT = 1508, 1508 if "--shared" in sys.argv else 8
EGRESS_RULE = {"id": "out", "priority": 90, "direction": "egress", "action": "allow"}


def wait_for_gates():
    def is_open(vm):
        return send_packet("host-0", vm, EGRESS, UDP, 40000, 53, timeout=0.1) == "forwarded"

    if wait_until(lambda: all(map(is_open, ("vm0", "vm8", "vm999"))), 60) is None:
        raise RuntimeError("the gates did not open within 60 s")


def find_violation():
    with Cluster(relay_count=2, host_count=1, witness_count=3, has_runtime_directories=True) as cluster:
        names, own_set = [f"acme.s{index}" for index in range(2500)], "acme.a" if IS_CONTROL else "acme.z"
        sets = [{"id": name, "addresses": ["192.0.2.1"]} for name in [*names, own_set]]
        policies = [
            {"id": policy, "rules": [EGRESS_RULE] + [{**build_rule(name, 443), "source_set": name} for name in named]}
            for policy, named in [("acme.large", names), ("acme.small", [own_set])]
        ]
        vm_policies = ["acme.large" if index < LARGE_VM_COUNT else "acme.small" for index in range(VM_COUNT)]
        vms = [
            {"id": f"vm{index}", "tenant": "acme", "policies": [policy], "host": "host-0"}
            for index, policy in enumerate(vm_policies)
        ]
        cluster.call_api("POST", "/v1/bulk", {"address_sets": sets, "policies": policies})
        cluster.call_api("POST", "/v1/bulk", {"vms": vms})
        wait_for_gates()
        cluster.stop_nodes("host-0")
        start = read_clock()
        cluster.start_nodes("host-0")
        wait_for_gates()
        result = f"the gates reopened {(duration := read_clock() - start):.2f} s after the agent's start"
        print(result)
        return [result] if duration > MAX_OUTAGE_SECONDS else []


run_case(find_violation)
