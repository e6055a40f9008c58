"""After a restore with a clock that has stepped back, a host that connects late stops the store.

Trigger: one backup is restored twice, the first time with the clock one hour ahead (needs Debian's libfaketime). The host
is paused for the first 32 s of the second restore.
Expected: the host gets a session in the second restore, as it does if it connects at once.
Got: the store stops, and the operator has to restore a third time.
`--control` does not pause the host.
"""

import glob
import signal
import time

from api_driver import require, run_script
from fault_driver import Cluster, wait_until

PAUSE_SECONDS = 32


def check_promise(is_control):
    [library] = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    with Cluster(relay_count=1, host_count=1, lease_ms=2000) as cluster:
        cluster.create_vm("web", "host-0", [])
        backup_file = cluster.directory / "backup"
        cluster.run_client("cluster", "backup", backup_file)
        prefix = ["env", f"LD_PRELOAD={library}", "FAKETIME=+1h", "DONT_FAKE_MONOTONIC=1"]
        cluster.restore_backup(backup_file, "--confirm-stopped", prefix=prefix)
        cluster.wait_until_ready()
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": []})

        if not is_control:
            cluster.signal_nodes(signal.SIGSTOP, "host-0")
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.restore_backup(backup_file, "--confirm-stopped")
        require(wait_until(cluster.get_status, 20) is not None, "the second restore has no leader")
        time.sleep(PAUSE_SECONDS)
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        status = {}

        def is_stopped():
            return "has stopped" in (status.get("suspension") or "")

        def has_outcome():
            status.update({"suspension": None, **cluster.get_status()})
            return is_stopped() or status.get("live_host_count") == 1

        require(wait_until(has_outcome, 20) is not None, f"the store neither serves nor stops: {status}")
        return is_stopped(), f"live hosts: {status['live_host_count']}; suspension: {status['suspension']}"


run_script(check_promise)
