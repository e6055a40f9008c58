"""A VM that was never released has no gate for as long as its staged target reaches no relay.

Trigger: a migration is staged, and its target is cut off from the relays and store nodes, but renews at the witnesses. The
source's agent restarts without a label of this release: it crashes and loses its runtime directory, as a container does. With
`--previous`, it is an agent of release 0.3 that is restarted with SIGTERM.
Expected (B14, as in release 0.2): the source's gate reopens after about two leases.
Got: no host forwards until the partition ends, the rules change, or an operator aborts.
--control: an agent of this release keeps its runtime directory.
"""

import os
import shutil
import signal
import sys

from api_driver import require
from fault_driver import enter_namespaces, wait_until
from leases_driver import ALLOW_RULE, ALLOWED_PORT, WitnessCluster, run_scenario

LEASE_MS, RECOVERY_TIMEOUT = 2000, 25
IS_PREVIOUS = "--previous" in sys.argv
# `enter_namespaces` starts the script again with `sys.argv`, so it precedes the removal.
enter_namespaces()
if IS_PREVIOUS:
    sys.argv.remove("--previous")


class MixedCluster(WitnessCluster):
    def build_command(self, node):
        command = super().build_command(node)
        if node != "host-0":
            return command
        binary = os.environ["EPOCHWALL_0_3_BINARY"] if IS_PREVIOUS else command[0]
        return [binary, *command[1:], "--runtime-directory", "/dev/shm/host-0"]


def check_recovery(is_control):
    with MixedCluster(lease_ms=LEASE_MS) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})
        links = [(server, "host-1") for server in cluster.stores + cluster.relays]
        cluster.block_links(links + [link[::-1] for link in links])
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM if IS_PREVIOUS else signal.SIGKILL)
        if not is_control and not IS_PREVIOUS:
            shutil.rmtree("/dev/shm/host-0")
        cluster.start_nodes("host-0")
        duration = wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), RECOVERY_TIMEOUT)
        require(not cluster.is_forwarded("host-1", "vm", ALLOWED_PORT), "the target forwards")
        if duration is None:
            return True, f"no host forwards {RECOVERY_TIMEOUT} s after the restart"
        return False, f"the source forwards after {duration:.1f} s"


run_scenario(check_recovery)
