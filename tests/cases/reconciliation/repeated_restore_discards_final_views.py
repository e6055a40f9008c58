#!/usr/bin/env python3
"""An agent that restarts while a restored store is suspended discards its `final-views` if the restore is repeated.

Trigger: the agent has reached the restored store, and has written `final-views`. It restarts, which docs/operations.md permits from
then on. The operator repeats the restore before the first one has opened sessions.
Expected (docs/operations.md, Reconcile: "across three successive restores"): `cluster reconcile` lists the lost quarantine.
--control: the agent does not restart.
"""

import json
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until


def list_violations():
    with Cluster(relay_count=1, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.call_api("PUT", "/v1/policies/quarantine", {"rules": [build_rule("block", 1000, "deny")]})
        backup_file = cluster.take_backup("backup")
        cluster.call_api("PATCH", "/v1/vms/web", {"operator_policies": ["quarantine"]})
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        views_file = cluster.get_data_directory("host-0") / "final-views"
        require(wait_until(views_file.exists, 15) is not None, "the agent did not write final-views")
        if not IS_CONTROL:
            cluster.stop_nodes("host-0")
            cluster.start_nodes("host-0")
        time.sleep(12)
        require(cluster.get_status().get("suspension"), "the first restore is no longer suspended")
        cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.wait_until_ready()
        plan = json.loads(cluster.run_client("cluster", "reconcile", "--dry-run", "--json").stdout)
        print(f"unreported: {plan['unreported_hosts']}; final-views has {views_file.stat().st_size} bytes")
        is_listed = any(difference["vm"] == "web" for difference in plan["differences"])
        return [] if is_listed else ["the lost quarantine of VM web is not listed"]


run_case(list_violations)
