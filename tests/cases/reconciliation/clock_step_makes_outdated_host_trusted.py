#!/usr/bin/env python3
"""A backward step of an outdated host's wall clock makes `cluster reconcile` trust it, and name the healthy host instead.

Needs Debian's libfaketime. Trigger: host-0 is cut off while one of its VMs is quarantined and another is deleted. The store is
restored. After host-0 has returned, its wall clock steps back by 60 s.
Expected (docs/operations.md; docs/promises.md: "wall clocks may step"): host-0 is named, and the deleted VM is not created.
--control: the clock does not step.
"""

import json
import time

from driver.case import IS_CONTROL, run_case
from driver.clocks import ClockCluster
from driver.rules import build_rule


def list_violations():
    cluster = ClockCluster(relay_count=1, witness_count=3, lease_ms=2000, settle_seconds=1)
    cluster.set_clock_offset(60)
    with cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        cluster.call_api("PUT", "/v1/vms/deleted", {"tenant": "acme", "policies": ["acme.web"]})
        cluster.call_api("POST", "/v1/vms/deleted/place", {"host": "host-0"})
        cluster.isolate_nodes("host-0")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        cluster.call_api("DELETE", "/v1/vms/deleted")
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        # The partition outlasts the link timeout of 10 s, so that TCP retransmits no queued change to host-0.
        time.sleep(15)
        cluster.block_links([])
        cluster.wait_until_ready()
        cluster.set_clock_offset(60 if IS_CONTROL else 0)
        time.sleep(3)
        plan = json.loads(cluster.run_client("cluster", "reconcile", "--dry-run", "--json").stdout)
        named_hosts = [item["host"] for item in plan["unreported_hosts"]]
        result = cluster.run_reconciliation()
        print(result.stderr, result.stdout, f"exit code {result.returncode}")
        violations = [f"the named hosts are {named_hosts}"] * ("host-0" not in named_hosts)
        return violations + ["host-0 forwards for the deleted VM"] * cluster.is_forwarded("host-0", "deleted", 1000)


run_case(list_violations)
