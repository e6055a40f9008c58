"""An agent loads a VM's address sets in quadratic time, so a restart or a rule change stops the VM for tens of seconds.

Trigger: a VM has two policies whose 8,000 rules each name a one-address set, which is within the default quotas. The policies
are attached to the running VM, and then the agent is restarted with SIGTERM.
Expected: the attachment drops no permitted traffic (P6), and a restart stops traffic for about 100 ms (docs/operations.md).
The script accepts 10 s for each.
Got: the gate is closed for tens of seconds both times, with the agent's event thread busy.
--control: the same 8,000 rules name one set with the same 8,000 addresses.
"""

import signal
import time

from driver.case import IS_CONTROL
from driver.rule_cluster import HOST, run_rule_case
from driver.rules import build_rule
from driver.waiting import wait_until

SET_COUNT, RULES_PER_POLICY = 8000, 4000
OPEN_PORT = 1000
MAX_OUTAGE_SECONDS, TIMEOUT_SECONDS = 10, 35


def measure_outage(cluster):
    outage = wait_until(lambda: cluster.is_forwarded(HOST, "web", OPEN_PORT), TIMEOUT_SECONDS)
    return TIMEOUT_SECONDS if outage is None else outage


def list_failures(cluster):
    cluster.create_vm("web", HOST, [build_rule("open", OPEN_PORT)])
    addresses = [f"11.{index >> 8}.{index & 255}.1" for index in range(SET_COUNT)]
    members = [addresses] if IS_CONTROL else [[address] for address in addresses]
    rules = [
        {
            "id": f"r{index}",
            "priority": 10,
            "direction": "ingress",
            "action": "allow",
            "protocol": "tcp",
            "destination_ports": str(1 + index),
            "source_set": f"acme.s{index % len(members)}",
        }
        for index in range(SET_COUNT)
    ]
    policies = [
        {"id": f"acme.p{start}", "rules": rules[start : start + RULES_PER_POLICY]}
        for start in range(0, SET_COUNT, RULES_PER_POLICY)
    ]
    sets = [{"id": f"acme.s{index}", "addresses": prefixes} for index, prefixes in enumerate(members)]
    cluster.call_api("POST", "/v1/bulk", {"address_sets": sets, "policies": policies})

    start = time.monotonic()
    cluster.call_api(
        "PATCH", "/v1/vms/web?timeout_ms=38000", {"policies": ["acme.web", *(policy["id"] for policy in policies)]}
    )
    print(f"the attachment was acknowledged after {time.monotonic() - start:.1f} s", flush=True)
    outages = {"the attachment": measure_outage(cluster)}
    cluster.stop_nodes(HOST, signal_number=signal.SIGTERM)
    cluster.start_nodes(HOST)
    outages["the restart"] = measure_outage(cluster)
    print(f"seconds without forwarding, at most {TIMEOUT_SECONDS}: {outages}")
    return [
        f"no forwarding for {seconds:.0f} s after {event}"
        for event, seconds in outages.items()
        if seconds > MAX_OUTAGE_SECONDS
    ]


run_rule_case(list_failures)
