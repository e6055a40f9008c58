#!/usr/bin/env python3
"""Trigger: a host's certificate is issued while the administrator's clock is a minute ahead. The clock is corrected, and the certificate
is rotated and the old serial revoked, as after a theft. Needs Debian's libfaketime.
Expected: the new certificate renews (docs/security.md); "validity starts 30 days before issuance, to tolerate wall-clock steps".
Got: the revoked certificate counts as the later one. The new one is never listed or renewed, and the host is out once it expires.
Control: both certificates are issued with a correct clock.
"""

import glob
import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

VALIDITY_SECONDS = 15


def rotate_certificate(cluster, validity, prefix=()):
    cluster.rotate_certificates("--validity", validity, "host-0", prefix=prefix)


def check_renewal():
    library = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")[0]
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        # An agent reports within a tenth of the remaining validity, or 10 minutes, so a short offset keeps the script short.
        rotate_certificate(
            cluster, "10s", prefix=["env", f"LD_PRELOAD={library}", f"FAKETIME=+{0 if IS_CONTROL else 60}"]
        )
        old_serial = cluster.get_serial("host-0")
        if wait_until(lambda: cluster.list_serials("agent/host-0") == [old_serial], 20) is None:
            raise RuntimeError("host-0 did not report its certificate")
        rotate_certificate(cluster, f"{VALIDITY_SECONDS}s")
        cluster.run_client("cluster", "revoke-certificate", old_serial)
        time.sleep(VALIDITY_SECONDS + 2)
        print(
            f"listed serials: {cluster.list_serials('agent/host-0')}; overdue: {cluster.get_status()['certificates']['overdue_count']}"
        )
        print(*[line for line in cluster.read_log("host-0").splitlines() if "refused" in line][:1])
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        cluster.start_nodes("host-0")
        is_down = wait_until(lambda: cluster.is_forwarded("host-0", "web", 1000), 5) is None
        return ["the new certificate has expired, and the restarted host drops all traffic"] * is_down


run_case(check_renewal)
