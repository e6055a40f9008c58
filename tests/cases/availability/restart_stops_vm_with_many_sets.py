#!/usr/bin/env python3
"""A restart of the agent stops a VM with 8,000 address sets for seconds.

Trigger: a VM has two policies whose 8,000 rules each name a one-address set, which is within the default quotas. Its agent
is restarted with SIGTERM.
Expected (docs/operations.md): traffic stops for about 100 ms. The script accepts MAX_OUTAGE_SECONDS.
Got: about 5 s on any machine: the agent fetches each set separately, and a relay serves a host 2,000 fetches per second.
--control: the same 8,000 rules name one set with the same 8,000 addresses.
"""

import signal

from driver.case import IS_CONTROL
from driver.rule_cluster import HOST, run_rule_case
from driver.rules import build_rule
from driver.waiting import wait_until

SET_COUNT, RULES_PER_POLICY = 8000, 4000
OPEN_PORT = 1000
MAX_OUTAGE_SECONDS, TIMEOUT_SECONDS = 2, 35


def measure_outage(cluster):
    outage = wait_until(lambda: cluster.is_forwarded(HOST, "web", OPEN_PORT), TIMEOUT_SECONDS)
    if outage is None:
        raise RuntimeError(f"the VM had no traffic for {TIMEOUT_SECONDS} s")
    return outage


def list_failures(cluster):
    addresses = [f"11.{index >> 8}.{index & 255}.1" for index in range(SET_COUNT)]
    members = [addresses] if IS_CONTROL else [[address] for address in addresses]
    sets = [{"id": f"acme.s{index}", "addresses": prefixes} for index, prefixes in enumerate(members)]
    rules = [
        {**build_rule(f"r{index}", 2000 + index), "source_set": sets[index % len(sets)]["id"]}
        for index in range(SET_COUNT)
    ]
    policies = [{"id": "acme.open", "rules": [build_rule("open", OPEN_PORT)]}] + [
        {"id": f"acme.p{start}", "rules": rules[start : start + RULES_PER_POLICY]}
        for start in range(0, SET_COUNT, RULES_PER_POLICY)
    ]
    cluster.call_api("POST", "/v1/bulk", {"address_sets": sets, "policies": policies})
    cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": [policy["id"] for policy in policies]})
    cluster.call_api("POST", "/v1/vms/web/place?timeout_ms=38000", {"host": HOST})
    measure_outage(cluster)
    cluster.stop_nodes(HOST, signal_number=signal.SIGTERM)
    cluster.start_nodes(HOST)
    outage = measure_outage(cluster)
    summary = f"no forwarding for {outage:.1f} s after the restart"
    print(summary)
    return [summary] if outage > MAX_OUTAGE_SECONDS else []


run_rule_case(list_failures)
