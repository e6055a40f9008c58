#!/usr/bin/env python3
"""A restored store tells its operator to "stop or restart every witness and old store node". A restart is not safe.

Trigger: a backup is restored on a second site, where host-1 joins and gets the VM. The backup is then restored on the first
site, which cannot reach the second. The operator follows the suspension's text: restarts the second site's store nodes, and
runs the `cluster fence-witnesses` command. The VM's only rule is revoked.
Expected (P1, P2, P3): after the procedure that the store prints, host-1 does not forward.
Got: both hosts forward the VM, the revocation returns 200, and host-1 keeps forwarding under the revoked rule.
--control: the operator stops those nodes. So does the script if the text offers no restart.
"""

import signal

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.restores import restore_on_site
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

FIRST_SITE, SECOND_SITE = [[f"store-{index}" for index in indexes] for indexes in (range(3), range(3, 6))]
OBSERVATION_SECONDS = 10


def list_violations():
    with Cluster(relay_count=0, host_count=1, spare_store_count=0, lease_ms=2000) as cluster:
        for store in SECOND_SITE:
            cluster.issue_certificates("store", "--name", get_address(store), store)
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        backup_file = cluster.directory / "backup"
        cluster.run_client("cluster", "backup", backup_file)
        cluster.block_both_directions([*FIRST_SITE, "host-0"], [*SECOND_SITE, "host-1"])
        cluster.stop_nodes(*FIRST_SITE)
        restore_on_site(cluster, SECOND_SITE, backup_file, "--confirm-stopped", "--resume-with-old-rules")
        cluster.add_host()
        cluster.wait_until_ready(timeout=60, live_host_count=1)
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-1", "expected_epoch": epoch})

        restore_on_site(cluster, FIRST_SITE, backup_file, "--resume-with-old-rules")
        get_suspension = lambda: cluster.get_status().get("suspension") or ""
        require(
            wait_until(lambda: "fence-witnesses" in get_suspension(), 30) is not None, "no attestation is requested"
        )
        suspension = get_suspension()
        print(f"suspension: {suspension}")
        cluster.stop_nodes(*SECOND_SITE, signal_number=signal.SIGTERM)
        if "restart" in suspension and not IS_CONTROL:
            cluster.stores = cluster.store_pool = SECOND_SITE
            cluster.start_nodes(*SECOND_SITE)
            cluster.stores = cluster.store_pool = FIRST_SITE
        cluster.attest_restore()
        require(wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), 30) is not None, "no gate opens")
        violations = ["two hosts forward the VM"] * cluster.is_forwarded("host-1", "vm", ALLOWED_PORT)
        cluster.call_api("PUT", "/v1/policies/acme.vm", {"rules": []})
        if seconds := cluster.measure_forwarding("host-1", "vm", ALLOWED_PORT, OBSERVATION_SECONDS):
            violations.append(f"host-1 forwarded under the revoked rule for {seconds:.0f} of {OBSERVATION_SECONDS} s")
        return violations


run_case(list_violations)
