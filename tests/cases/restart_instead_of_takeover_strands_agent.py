#!/usr/bin/env python3
"""In step 5 of the upgrade from 0.1, an agent that is restarted instead of taken over finds no relay of its release.

Trigger: the package is installed on a host whose `relays` lists the old relays, as the packaged agent.toml does. Its old agent
crashes, or is restarted, before a reload has succeeded. So the new binary starts without a predecessor.
Expected (B15, E17): it opens a session, since the store and the witnesses serve. Got: it drops all traffic until the old relays
are upgraded. --control: a reload precedes the crash. Step 2 now adds the store nodes to `relays`; --skip-step omits that.
"""

import sys
import time

from fault_driver import LINK_PORT, build_rule, get_address, wait_until
from known_driver import IS_CONTROL, run_check
from upgrade_driver import UpgradeCluster

RECOVERY_TIMEOUT_SECONDS = 30


class PreparedCluster(UpgradeCluster):
    is_prepared = False

    def build_command(self, node):
        command = super().build_command(node)
        if self.is_prepared and "--relays" in command:
            command[command.index("--relays") + 1] += "".join(
                f",{get_address(store)}:{LINK_PORT}" for store in self.stores
            )
        return command


def list_violations():
    with PreparedCluster(host_count=2) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        cluster.is_prepared = not IS_CONTROL and "--skip-step" not in sys.argv
        cluster.upgrade_stores()
        if IS_CONTROL:
            cluster.reload_agent("host-0")
            time.sleep(2)
        cluster.signal_agent("host-0")
        time.sleep(0.2)
        cluster.start_nodes("host-0")
        outage = wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), RECOVERY_TIMEOUT_SECONDS)
        print(cluster.read_log("host-0")[-400:])
        return [f"host-0 has dropped all traffic for {RECOVERY_TIMEOUT_SECONDS} s after its restart"] * (outage is None)


run_check(list_violations)
