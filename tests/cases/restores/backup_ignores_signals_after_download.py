#!/usr/bin/env python3
"""`cluster backup` ignores SIGTERM and SIGINT once its download has ended, and SIGHUP still leaves its temporary file.

Trigger: standard output is a full pipe, and the command gets SIGTERM. Then a second command gets SIGHUP during its download.
Expected: the first exits, and the second leaves no file. --control: the pipe is empty, and the second signal is SIGTERM.
"""

import fcntl
import os
import signal
import subprocess
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.waiting import wait_until


def has_open_file(process_id, directory):
    return any(path.resolve().parent == directory for path in Path(f"/proc/{process_id}/fd").iterdir())


def list_violations():
    with Cluster(
        store_count=1, relay_count=0, host_count=1, lease_ms=2000, settle_seconds=1, store_flags=["--witnesses", "0"]
    ) as cluster:
        output_directory = cluster.directory / "backups"
        output_directory.mkdir()
        command = cluster.build_client_command("cluster", "backup", output_directory / "backup")
        _, write_descriptor = os.pipe()
        pipe_bytes = fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ)
        os.write(write_descriptor, bytes(0 if IS_CONTROL else pipe_bytes))
        client = subprocess.Popen(command, stdout=write_descriptor)
        require(wait_until((output_directory / "backup").exists, 10) is not None, "no backup was written")
        client.terminate()
        violations = ["SIGTERM is ignored"] * (wait_until(lambda: client.poll() is not None, 5) is None)
        client.kill()

        cluster.signal_nodes(signal.SIGSTOP, "store-0")
        client = subprocess.Popen(command)
        require(wait_until(lambda: has_open_file(client.pid, output_directory), 5) is not None, "no file is open")
        client.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGHUP)
        client.wait()
        return violations + ["a temporary file remains"] * (len(os.listdir(output_directory)) > 1)


run_case(list_violations)
