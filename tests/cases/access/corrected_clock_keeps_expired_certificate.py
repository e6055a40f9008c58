"""An agent that starts with a wall clock in the past ignores its renewal, and stays without a session after the correction.

Trigger: the host's original certificate has expired, and its saved renewal is valid, as on every host that is over a year old.
The agent starts while the wall clock is 60 days behind, as after a boot with a wrong hardware clock. 3 s later the time
daemon corrects the clock. With --control the agent restarts with a correct clock.
Expected (docs/promises.md: "wall clocks may step", and Recovery): the gate reopens without an operator.
"""

import time

from driver.case import IS_CONTROL, run_case
from driver.clocks import build_faketime_prefix
from driver.errors import require
from driver.stepped_clock_cluster import DAY_SECONDS, SteppedClockCluster
from driver.waiting import read_clock, wait_until

HOST, REMAINING_VALIDITY_SECONDS, RECOVERY_TIMEOUT_SECONDS = "host-0", 20, 80


class AgedCluster(SteppedClockCluster):
    """The authority is two years old, and the agent's original certificate expires after REMAINING_VALIDITY_SECONDS."""

    def run_command(self, *arguments, **options):
        if "create-authority" in arguments:
            options["prefix"] = build_faketime_prefix("-730d")
        elif arguments[:2] == ("certificate", "issue") and "agent" in arguments:
            options["prefix"] = build_faketime_prefix(f"-{365 * DAY_SECONDS - REMAINING_VALIDITY_SECONDS}")
            self.original_expiry = read_clock() + REMAINING_VALIDITY_SECONDS
        return super().run_command(*arguments, **options)


def check_recovery():
    with AgedCluster(relay_count=1, host_count=1) as cluster:
        renewal_file = cluster.get_data_directory(HOST) / f"{HOST}.pem.renewed"
        require(wait_until(renewal_file.exists, 15) is not None, f"{HOST} did not renew its certificate")
        time.sleep(max(0, cluster.original_expiry + 2 - read_clock()))

        cluster.stop_nodes(HOST)
        cluster.set_clock_offset(0 if IS_CONTROL else -60, HOST)
        cluster.start_nodes(HOST)
        time.sleep(3)
        require(cluster.is_running(HOST), f"{HOST} has exited: {cluster.read_log(HOST)[-500:]}")
        cluster.set_clock_offset(0, HOST)

        def has_lease():
            return cluster.get_agent_status(HOST).get("lease_remaining_ms")

        if wait_until(has_lease, RECOVERY_TIMEOUT_SECONDS) is not None:
            return False, f"{HOST} has a lease"
        print(*cluster.read_log(HOST).splitlines()[-6:], sep="\n")
        require(cluster.is_running(HOST), f"{HOST} has exited, so its supervisor would restart it")
        cluster.stop_nodes(HOST)
        cluster.start_nodes(HOST)
        require(wait_until(has_lease, 20) is not None, f"{HOST} has no lease after a restart either")
        return (
            True,
            f"{HOST} had no lease {RECOVERY_TIMEOUT_SECONDS} s after the correction, and got one only by a restart",
        )


run_case(check_recovery)
