#!/usr/bin/env python3
"""NA2: after a restore, a cut-off host forwards under the old history while the new one acknowledges changes.

Trigger: after a backup, host-0 is retired; host-1 and three witnesses join, and host-1 gets the VM. They are cut off together, so
the operator cannot stop those witnesses. The store machines reboot, the backup is restored without --confirm-stopped, and
host-0 returns with its stale witness record. The VM's only rule is then revoked.
Expected (P1, P2, P3): the store stays suspended, or host-1 has stopped forwarding when the revocation returns 200.
The old nodes are then stopped and attested: the store must serve, and only host-0 may forward, until its rule is revoked.
Got: 200 `enforced`, and host-1 keeps forwarding under the revoked rule. Before the revocation, both hosts forward.
--control: the store machines do not reboot, so they keep their witness records.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.restores import list_violations_after_attestation
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

OBSERVATION_SECONDS = 20


def list_violations():
    with Cluster(relay_count=1, host_count=1, spare_store_count=0, lease_ms=2000) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        backup_file = cluster.directory / "backup"
        cluster.run_client("cluster", "backup", backup_file)
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        cluster.add_witnesses()
        cluster.set_witness_slots(cluster.witnesses)
        cluster.add_host()
        wait_until(lambda: cluster.get_agent_status("host-1").get("lease_remaining_ms"), 45)
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-1", "expected_epoch": epoch})
        wait_until(lambda: cluster.send_request("DELETE", "/v1/hosts/host-0")[0] == 200, 45)
        cluster.wait_until_ready(live_host_count=1)

        cluster.isolate_nodes("host-1", *cluster.witnesses)
        cluster.stop_nodes(*cluster.stores)
        if not IS_CONTROL:
            cluster.clear_runtime_directories(*cluster.stores)
        cluster.restore_backup(backup_file, "--resume-with-old-rules", restarted_nodes=cluster.relays)
        cluster.start_nodes("host-0")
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
        return violations or list_violations_after_attestation(cluster, cluster.witnesses)


run_case(list_violations)
