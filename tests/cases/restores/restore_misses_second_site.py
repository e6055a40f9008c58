#!/usr/bin/env python3
"""NA2, second form: after two restores of one backup on two sites, the second site's host forwards under revoked rules.

Trigger: host-0 and the first site's store nodes are cut off from the second site. Those store nodes stop, and the backup is
restored on the second site with a true --confirm-stopped. host-1 joins there and gets the VM. The backup is then restored on the
first site, without an attestation, while the second site keeps running out of reach. The VM's only rule is revoked.
Expected (P1, P2, P3): the store stays suspended, or host-1 has stopped forwarding when the revocation returns 200.
The old nodes are then stopped and attested: the store must serve, and only host-0 may forward, until its rule is revoked.
Got: 200 `enforced`, and host-1 keeps forwarding. No node of the first site has any trace of the second restore.
--control: the second site's store nodes stop before the last restore.
"""

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.restores import list_violations_after_attestation, restore_on_site
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

FIRST_SITE, SECOND_SITE = [[f"store-{index}" for index in indexes] for indexes in (range(3), range(3, 6))]
OBSERVATION_SECONDS = 15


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
        if IS_CONTROL:
            cluster.stop_nodes(*SECOND_SITE)

        restore_on_site(cluster, FIRST_SITE, backup_file, "--resume-with-old-rules")
        wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), 45)
        forwarders = [host for host in cluster.hosts if cluster.is_forwarded(host, "vm", ALLOWED_PORT)]
        status, reply = cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=5000", {"rules": []})
        print(f"forwarding hosts: {forwarders}; revocation: {status} {reply}")
        stale_seconds = (
            cluster.measure_forwarding("host-1", "vm", ALLOWED_PORT, OBSERVATION_SECONDS) if status == 200 else 0
        )
        violations = ["two hosts forward the VM"] * (len(forwarders) > 1) + [
            f"host-1 forwarded under the revoked rule for {stale_seconds:.0f} of {OBSERVATION_SECONDS} s"
        ] * (stale_seconds > 0)
        return violations or list_violations_after_attestation(cluster, SECOND_SITE)


run_case(list_violations)
