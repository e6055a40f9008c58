#!/usr/bin/env python3
"""After every voter's disk is rolled back, a revocation is acknowledged while a host that had rejoined forwards under the old rule.

Trigger: host-1 and host-2 are removed, and the voters' disks are copied. host-0 fails; the two rejoin, host-1 gets the VM, and
three witnesses form a set. Those five are cut off. The voters return with the copies, host-0 returns with its own disk, and
the rule is revoked.
Expected (P1, P2, P3; none of the exceptions in docs/store.md applies): the store stays suspended, or host-1 has stopped.
Got: 200 `enforced`, and host-1 keeps forwarding. --control: the two hosts join under ids that the store has never listed.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

OBSERVATION_SECONDS = 8
INSTALLATION_TIMEOUT_SECONDS = 10


def list_violations():
    with Cluster(relay_count=1, host_count=3, spare_store_count=0, lease_ms=2000, has_witness_slots=True) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        later_hosts = ["host-1", "host-2"]
        cluster.stop_nodes(*later_hosts, signal_number=signal.SIGTERM)
        for host in later_hosts:
            is_removed = lambda: cluster.send_request("DELETE", f"/v1/hosts/{host}")[0] == 200
            require(wait_until(is_removed, 20) is not None, f"{host} was not removed")
        time.sleep(1)
        cluster.stop_nodes("host-0")
        images = {store: cluster.copy_disk(store) for store in cluster.stores}

        if IS_CONTROL:
            later_hosts = [cluster.add_host() for _ in range(2)]
        else:
            cluster.start_nodes(*later_hosts)
        for host in later_hosts:
            has_lease = lambda: cluster.get_agent_status(host).get("lease_remaining_ms")
            require(wait_until(has_lease, 20) is not None, f"{host} did not join")
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": later_hosts[0], "expected_epoch": epoch})
        cluster.add_witnesses()
        is_installed = wait_until(lambda: cluster.has_dedicated_set(), INSTALLATION_TIMEOUT_SECONDS) is not None
        print("the set is installed:", is_installed)
        time.sleep(2)

        cluster.isolate_nodes(*later_hosts, *cluster.witnesses)
        cluster.stop_nodes(*cluster.stores, *cluster.relays)
        cluster.clear_runtime_directories(*cluster.stores)
        for store, image in images.items():
            cluster.replace_disk(store, image)
        cluster.start_nodes(*cluster.stores, *cluster.relays, "host-0")
        wait_until(lambda: cluster.send_request("GET", "/v1/vms/vm?timeout_ms=500")[0] == 200, 25)
        status, reply = cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=10000", {"rules": []})
        print("revocation:", status, reply)
        if status != 200:
            return []
        stale_seconds = cluster.measure_forwarding(later_hosts[0], "vm", ALLOWED_PORT, OBSERVATION_SECONDS)
        message = (
            f"{later_hosts[0]} forwarded under the revoked rule for {stale_seconds:.0f} of {OBSERVATION_SECONDS} s"
        )
        return [message] * (stale_seconds > 0)


run_case(list_violations)
