#!/usr/bin/env python3
"""`policy apply` says that a change of a fleet policy "affects 0 VMs", although it applies to every VM.

Trigger: the fleet policy of docs/cli.md is replaced with a rule that denies all ingress, first with `--dry-run`.
Expected (docs/cli.md, docs/rules.md; `--dry-run`: "Show the difference and what it affects"): the output does not claim 0 affected VMs.
Got: "affects 0 VMs on 1 host". Applying the file stops the traffic of all 3 VMs.
--control: the policy is an operator policy of each VM instead.
"""

import re

from driver.case import IS_CONTROL
from driver.rule_cluster import run_rule_case

VMS = ["web", "app", "db"]


def list_failures(cluster):
    cluster.call_api("PUT", "/v1/policies/block-list", {"rules": []})
    cluster.call_api(
        "PUT",
        "/v1/policies/acme.open",
        {"rules": [{"id": "all", "priority": 1, "direction": "ingress", "action": "allow"}]},
    )
    for vm in VMS:
        cluster.place_vm(vm, ["acme.open"], operator_policies=["block-list"] if IS_CONTROL else [])
    if not IS_CONTROL:
        cluster.run_client("fleet-policies", "set", "block-list")
    rule_file = cluster.write_file(
        "rules.json", [{"id": "block", "priority": 1, "direction": "ingress", "action": "deny"}]
    )
    plan = cluster.run_client("policy", "apply", "block-list", rule_file, "--dry-run").stdout
    print(plan, end="")
    cluster.run_client("policy", "apply", "block-list", rule_file)
    affected_count = sum(not cluster.is_packet_forwarded(vm, "198.51.100.7", "10.0.0.5", 443) for vm in VMS)
    match = re.search(r"affects (\d+) VMs?", plan)
    if match and int(match[1]) < affected_count:
        return [f"the dry run reported {match[1]} affected VMs, and {affected_count} lost their traffic"]
    return []


run_rule_case(list_failures)
