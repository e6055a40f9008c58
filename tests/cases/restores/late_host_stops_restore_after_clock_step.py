"""After a restore with a clock that has stepped back, a host that connects late stops the store.

Trigger: one backup is restored twice, the first time with the clock one hour ahead (needs Debian's libfaketime). The host
is paused for the first 32 s of the second restore.
Expected: the host gets a session in the second restore, after at most the attestation that the store asks for. Without one,
the store cannot tell this from a newer restore that has replaced it.
Got: the store stops, and the operator has to restore a third time.
`--control` does not pause the host. With `--served`, the operator gives up on the host, and the store serves before it returns.
It has then issued the host's epochs again, so it must stop, offer no attestation, and acknowledge no write.
`--served --require-recovery` expects what Recovery promises instead: the host gets a session without an operator.
"""

import re
import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.clocks import build_faketime_prefix
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until

PAUSE_SECONDS = 32
HAS_SERVED, REQUIRES_RECOVERY = "--served" in sys.argv, "--require-recovery" in sys.argv


def check_promise():
    with Cluster(relay_count=1, host_count=1, lease_ms=2000) as cluster:
        cluster.create_vm("web", "host-0", [])
        backup_file = cluster.directory / "backup"
        cluster.run_client("cluster", "backup", backup_file)
        prefix = build_faketime_prefix("+1h")
        cluster.restore_backup(
            backup_file, "--confirm-stopped", "--resume-with-old-rules", prefix=prefix, restarted_nodes=cluster.relays
        )
        cluster.wait_until_ready(timeout=40)
        cluster.call_api("PUT", "/v1/vms/web", {"tenant": "acme", "policies": []})

        if not IS_CONTROL:
            cluster.signal_nodes(signal.SIGSTOP, "host-0")
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        cluster.restore_backup(
            backup_file, "--confirm-stopped", "--resume-with-old-rules", restarted_nodes=cluster.relays
        )
        require(wait_until(cluster.get_status, 20) is not None, "the second restore has no leader")
        if HAS_SERVED:
            cluster.attest_restore()
        else:
            time.sleep(PAUSE_SECONDS)
        cluster.signal_nodes(signal.SIGCONT, "host-0")
        status = {}

        def is_stopped():
            return "has stopped" in (status.get("suspension") or "")

        def has_outcome():
            status.update({"suspension": None, **cluster.get_status()})
            return is_stopped() or status.get("live_host_count") == 1

        require(wait_until(has_outcome, 20) is not None, f"the store neither serves nor stops: {status}")
        if HAS_SERVED and not IS_CONTROL and not REQUIRES_RECOVERY:
            write_status, _ = cluster.send_request("PUT", "/v1/policies/acme.late?timeout_ms=2000", {"rules": []})
            is_safe = is_stopped() and "fence-witnesses" not in status["suspension"] and write_status in (503, 504)
            return not is_safe, f"a write got {write_status}; suspension: {status['suspension']}"
        if is_stopped() and (match := re.search(r"fence-witnesses (\d+)", status["suspension"])):
            require(not IS_CONTROL, f"the store asks for an attestation: {status}")
            cluster.run_client("cluster", "fence-witnesses", match[1], "--confirm-stopped")
            require(wait_until(has_outcome, 20) is not None, f"the attested store neither serves nor stops: {status}")
        return is_stopped(), f"live hosts: {status['live_host_count']}; suspension: {status['suspension']}"


run_case(check_promise)
