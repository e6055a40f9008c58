#!/usr/bin/env python3
"""Trigger: the upgrade of a fleet that exceeds the store nodes' `max-hosts`. As docs/operations.md permits, the new relays use the
old ones' certificates (step 4), and the old relays restart with the new package (step 6). Later the old relays stop.
Expected: three healthy relays with room for every host remain, so changes are enforced and no traffic is dropped (B7, B14, D10).
Got: the leader lists none of them. Hosts that do not fit on the one relay in their `relays` get no changes.
Control: the new relays have certificates of their own.
"""

import time

from fault_driver import LINK_PORT, build_rule, get_address
from operator_driver import run_script
from upgrade_driver import UpgradeCluster, require_condition

# Each new relay with the old one whose certificate it uses.
NEW_RELAYS = {"relay-3": "relay-0", "relay-4": "relay-1", "relay-5": "relay-2"}
CHANGE_TIMEOUT_MS = 20_000


class LargeFleetCluster(UpgradeCluster):
    certificate_owners = {}

    def build_command(self, node):
        command = super().build_command(node)
        if node.startswith("host"):
            command[command.index("--relays") + 1] += f",{get_address('relay-3')}:{LINK_PORT}"
        owner = self.certificate_owners.get(node, node)
        return [part.replace(f"/certificates/{node}.", f"/certificates/{owner}.") for part in command]


def list_healthy_relays(cluster):
    return [
        item["address"]
        for item in cluster.get_status()["relays"]
        if item["is_healthy"] and item["id"].startswith("relay")
    ]


def check_change(is_control):
    # 8 hosts, 3 per relay and 1 per store node stand for about 10,000 hosts, 4,000 per relay and 1,500 per store node.
    with LargeFleetCluster(host_count=8) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": [build_rule("service", 1000)]})
        cluster.call_api(
            "POST",
            "/v1/bulk",
            {
                "vms": [
                    {"id": f"vm-{host}", "tenant": "acme", "policies": ["acme.web"], "host": host}
                    for host in cluster.hosts
                ]
            },
        )
        cluster.store_flags = ["--max-hosts", "1"]
        cluster.upgrade_stores()
        if is_control:
            cluster.issue_certificates("relay", *NEW_RELAYS)
        else:
            cluster.certificate_owners = NEW_RELAYS
        cluster.start_nodes(*NEW_RELAYS, flags=["--max-hosts", "3"])
        require_condition(lambda: len(list_healthy_relays(cluster)) == 3, "the new relays are listed")
        time.sleep(1)
        for host in cluster.hosts:
            cluster.reload_agent(host)
        cluster.upgrade_relays()
        print(f"6 relays run, and the leader lists {list_healthy_relays(cluster)}")
        time.sleep(5)
        cluster.stop_nodes(*cluster.relays)
        time.sleep(10)
        ready_count = sum(cluster.fetch_monitoring(relay, "/readyz")[0] == 200 for relay in NEW_RELAYS)
        print(f"{ready_count} relays are ready, and the leader lists {list_healthy_relays(cluster)}")
        start, patch = time.monotonic(), {"add": [build_rule("later", 1001)]}
        status, reply = cluster.send_request("PATCH", f"/v1/policies/acme.web?timeout_ms={CHANGE_TIMEOUT_MS}", patch)
        print(f"the change returns {status} after {time.monotonic() - start:.1f} s {reply.get('detail', '')}")
        violations = [
            f"{host} drops its traffic" for host in cluster.hosts if not cluster.is_forwarded(host, f"vm-{host}", 1000)
        ]
        return violations + [f"a change is not enforced within {CHANGE_TIMEOUT_MS} ms"] * (status != 200)


run_script(check_change)
