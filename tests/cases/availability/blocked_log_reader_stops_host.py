#!/usr/bin/env python3
"""An agent whose stderr is not read stops renewing its lease at its next log line.

Trigger: stderr is a full pipe, as when the journal or a container's log driver stalls. One of three relays is then
restarted at a time, so that the agent logs a change of its primary relay.
Expected (P6): the host keeps forwarding, and the line is written once the pipe has room.
Got: the event thread blocks in the write, and the host drops all traffic after one lease.
--control: the pipe has room.
"""

import contextlib
import os
import signal
import subprocess
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import Prober
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until


def fill_pipe(descriptor):
    """Uses another open file description, so that the agent's stays blocking."""
    writer = os.open(f"/proc/self/fd/{descriptor}", os.O_WRONLY | os.O_NONBLOCK)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(writer, b"\n")


def check_lease():
    with Cluster(witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.stop_nodes("host-0", signal_number=signal.SIGTERM)
        reader, writer = os.pipe()
        cluster.processes["host-0"] = subprocess.Popen(cluster.build_command("host-0"), stderr=writer)
        if wait_until(lambda: cluster.is_forwarded("host-0", "vm", ALLOWED_PORT), 20) is None:
            raise RuntimeError("host-0 did not forward within 20 s of its restart")
        time.sleep(2)
        os.read(reader, 1 << 20)
        if not IS_CONTROL:
            fill_pipe(writer)
        prober = Prober(cluster, "host-0", "vm", interval=0.01)
        for relay in cluster.relays:
            cluster.stop_nodes(relay)
            time.sleep(1)
            cluster.start_nodes(relay)
            time.sleep(2)
        time.sleep(cluster.lease)
        prober.stop()
        os.set_blocking(reader, False)
        log = bytearray()

        def has_log_line():
            with contextlib.suppress(BlockingIOError):
                log.extend(os.read(reader, 1 << 20))
            return b"primary relay changed" in log

        if wait_until(has_log_line, 10) is None:
            return True, "the change of the primary relay was not logged once the pipe had room"
        drop_count = len(prober.list_drop_times())
        return drop_count > 0, f"{drop_count} of {len(prober.samples)} permitted packets were dropped"


run_case(check_lease)
