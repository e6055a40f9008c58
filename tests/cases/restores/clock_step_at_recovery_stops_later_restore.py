"""A wall clock that is behind at one power loss makes a later restore stop, although every `store init` had the correct time.

Trigger: a cluster that was restored once takes a backup, and loses power. Its store nodes boot with their clocks 2 minutes
behind (needs Debian's libfaketime), which is before the restore. The clocks are corrected, and the backup is restored. The
host is paused for the first 32 s of that restore.
Expected: the new history exceeds every earlier revision, and the host gets a session.
Got: the recovery has moved the revision 12 to 25 days ahead of the wall clock, and the host stops the restored store.
`--control` boots the store nodes with the correct time.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.clocks import build_faketime_prefix
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until

PAUSE_SECONDS = 32
# A history that begins again waits out the old leases for 30 s.
OUTCOME_TIMEOUT_SECONDS = 30 + 20


class ClockCluster(Cluster):
    store_prefix = ()

    def build_command(self, node):
        return [*(self.store_prefix if node in self.stores else ()), *super().build_command(node)]


def check_promise():
    with ClockCluster(relay_count=1, host_count=1, lease_ms=2000) as cluster:
        cluster.create_vm("web", "host-0", [])
        backup_file = cluster.directory / "backup"
        cluster.run_client("cluster", "backup", backup_file)
        cluster.restore_backup(
            backup_file, "--confirm-stopped", "--resume-with-old-rules", restarted_nodes=cluster.relays
        )
        cluster.wait_until_ready(timeout=40)
        cluster.run_client("cluster", "backup", backup_file)

        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        offset = "+0" if IS_CONTROL else "-2m"
        cluster.store_prefix = build_faketime_prefix(offset)
        cluster.start_nodes(*cluster.stores)
        cluster.store_prefix = ()
        revision = cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": []})["revision"]
        print(f"revision {revision} is {(revision / 1e6 - time.time()) / 86400:.1f} days ahead of the wall clock")

        cluster.signal_nodes(signal.SIGSTOP, "host-0")
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.restore_backup(
            backup_file, "--confirm-stopped", "--resume-with-old-rules", restarted_nodes=cluster.relays
        )
        require(wait_until(cluster.get_status, 20) is not None, "the second restore has no leader")
        time.sleep(PAUSE_SECONDS)
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        status = {}

        def is_stopped():
            return "has stopped" in (status.get("suspension") or "")

        def has_outcome():
            status.update({"suspension": None, **cluster.get_status()})
            return is_stopped() or status.get("live_host_count") == 1

        require(wait_until(has_outcome, OUTCOME_TIMEOUT_SECONDS) is not None, f"no session and no stop: {status}")
        return is_stopped(), f"live hosts: {status.get('live_host_count')}; suspension: {status['suspension']}"


run_case(check_promise)
