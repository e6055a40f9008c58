#!/usr/bin/env python3
"""Trigger: in step 5 of the upgrade from 0.1, an upgraded host reboots. Its `relays` lists the store nodes, so it reaches the leader.
Expected: its gates reopen about one lease later, with no operator action (B15).
Got: it gets no session until every other host is upgraded, because its earlier session cannot be expired.
Control: the same reboot after step 6.
"""

import time

from fault_driver import LINK_PORT, build_rule, get_address, wait_until
from operator_driver import run_script
from upgrade_driver import UpgradeCluster

RECOVERY_TIMEOUT_SECONDS = 20


class StoreSeedCluster(UpgradeCluster):
    def build_command(self, node):
        command = super().build_command(node)
        if node.startswith("host"):
            command[command.index("--relays") + 1] = ",".join(
                f"{get_address(store)}:{LINK_PORT}" for store in self.stores
            )
        return command


def check_reboot(is_control):
    with StoreSeedCluster(host_count=2) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.upgrade_stores()
        cluster.reload_agent("host-0")
        if is_control:
            cluster.reload_agent("host-1")
            cluster.upgrade_relays()
        cluster.call_api("PATCH", "/v1/policies/acme.web", {"add": [build_rule("later", 1001)]})
        cluster.signal_agent("host-0")
        time.sleep(0.2)
        # A reboot invalidates the session secrets in this file, which are bound to the boot id.
        (cluster.get_data_directory("host-0") / "agent.lock").unlink()
        cluster.start_nodes("host-0")
        outage = wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), RECOVERY_TIMEOUT_SECONDS)
        print(f"seconds until host-0 forwards again: {outage}")
        return [f"host-0 has dropped all traffic for {RECOVERY_TIMEOUT_SECONDS} s after its reboot"] * (outage is None)


run_script(check_reboot)
