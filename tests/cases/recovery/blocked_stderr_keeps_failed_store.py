"""A store node whose stderr is blocked does not exit after a write error of its log.

Trigger: stderr is a full pipe, and a file size limit makes the next write of the log fail.
Expected (docs/store.md): the process exits, so that its service manager restarts it.
Got: it stays blocked in the write of its last message.
`--control`: the pipe has room.
"""

import contextlib
import os
import resource
import signal
import subprocess

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.waiting import wait_until


def check_exit():
    with Cluster(
        relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"], has_metrics=True
    ) as cluster:
        cluster.stop_nodes("store-2", signal_number=signal.SIGTERM)
        _, writer = os.pipe()
        if not IS_CONTROL:
            # Another open file description, so that the node's stays blocking.
            filler = os.open(f"/proc/self/fd/{writer}", os.O_WRONLY | os.O_NONBLOCK)
            with contextlib.suppress(BlockingIOError):
                while True:
                    os.write(filler, b"\n")
        # The node inherits that SIGXFSZ is ignored, so a write fails with EFBIG.
        process = subprocess.Popen(cluster.build_command("store-2"), stderr=writer, restore_signals=False)
        cluster.processes["store-2"] = process
        if wait_until(lambda: cluster.fetch_monitoring("store-2", "/readyz")[0] == 200, 20) is None:
            return ["store-2 did not become ready"]
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (1, 1))
        cluster.send_request("PUT", "/v1/policies/acme.a", {"rules": []}, "store-0")
        has_exited = wait_until(lambda: process.poll() is not None, 15) is not None
        print(f"exit code {process.returncode}")
        return [] if has_exited else ["store-2 still runs 15 s after the write error"]


run_case(check_exit)
