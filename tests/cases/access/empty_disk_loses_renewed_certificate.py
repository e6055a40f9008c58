#!/usr/bin/env python3
"""A host that returns with an empty data directory must rejoin although its original certificate has expired.

Trigger: the agent has renewed its certificate beyond the original's validity (365 days by default, 30 s here). It restarts at once
with an empty data directory, and with its configured certificate and key.
Expected (docs/promises.md, Assumptions and Recovery): it rejoins without an operator. --control: the data directory is kept.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

VALIDITY_SECONDS = 30


class ShortCertificateCluster(Cluster):
    def run_command(self, *arguments, **options):
        is_agent_issue = arguments[:2] == ("certificate", "issue") and "agent" in arguments
        return super().run_command(*arguments, *["--validity", f"{VALIDITY_SECONDS}s"] * is_agent_issue, **options)


def find_violation():
    with ShortCertificateCluster(relay_count=2, host_count=1, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("dns", 53)])
        time.sleep(VALIDITY_SECONDS + 3)
        require(cluster.is_forwarded("host-0", "vm", 53), "the VM had no traffic before the restart")
        cluster.stop_nodes("host-0")
        if not IS_CONTROL:
            cluster.replace_disk("host-0")
        cluster.start_nodes("host-0")
        if wait_until(lambda: cluster.is_forwarded("host-0", "vm", 53), 20) is None:
            last_line = (cluster.directory / "host-0.log").read_text().splitlines()[-1]
            return [f"no traffic 20 s after the restart. The agent logs: {last_line}"]
        return []


run_case(find_violation)
