"""A VM that was never released has no gate for as long as its staged target reaches no relay.

Trigger: a migration is staged, and its target is cut off from the relays and store nodes, but renews at the witnesses. The
source's agent restarts without a label of this release: it crashes and loses its runtime directory, as a container does. With
`--previous`, it is an agent of release 0.3 that is restarted with SIGTERM.
Expected (Progress, as in release 0.2): the source's gate reopens after about two leases.
Got: no host forwards until the partition ends, the rules change, or an operator aborts.
--control: an agent of this release keeps its runtime directory.
"""

import os
import shutil
import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

LEASE_MS, RECOVERY_TIMEOUT = 2000, 25
IS_PREVIOUS = "--previous" in sys.argv


class MixedCluster(Cluster):
    def build_command(self, node):
        command = super().build_command(node)
        if node != "host-0":
            return command
        binary = os.environ["EPOCHWALL_0_3_BINARY"] if IS_PREVIOUS else command[0]
        return [binary, *command[1:], "--runtime-directory", "/dev/shm/host-0"]


def check_recovery():
    with MixedCluster(relay_count=2, witness_count=3, lease_ms=LEASE_MS, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})
        links = [(server, "host-1") for server in cluster.stores + cluster.relays]
        cluster.block_links(links + [link[::-1] for link in links])
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM if IS_PREVIOUS else signal.SIGKILL)
        if not IS_CONTROL and not IS_PREVIOUS:
            shutil.rmtree("/dev/shm/host-0")
        cluster.start_nodes("host-0")
        duration = wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), RECOVERY_TIMEOUT)
        require(not cluster.is_forwarded("host-1", "vm", ALLOWED_PORT), "the target forwards")
        if duration is None:
            return True, f"no host forwards {RECOVERY_TIMEOUT} s after the restart"
        return False, f"the source forwards after {duration:.1f} s"


run_case(check_recovery)
