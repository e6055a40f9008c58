#!/usr/bin/env python3
"""The worker opens and closes two sockets for each datagram with fragmentation offload, which nearly doubles its cost.

Trigger: a guest on a TAP sends 100 such datagrams. strace counts the worker's calls of `socket`.
Expected: their number does not grow with the datagrams.
Got: 200, each with a `close` and several `ioctl` calls.
--control: the datagrams have no offload.
"""

import subprocess
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.tap_guest import GSO_NONE, GSO_UDP, TapGuest
from driver.waiting import poll_condition

DATAGRAM_COUNT = 100


def check_case():
    with DevCluster(host_count=1) as cluster:
        guest, trace_file = TapGuest(cluster), cluster.directory / "worker.trace"
        tasks = Path(f"/proc/{cluster.run_local_command('host-0', 'local', 'status')['process_id']}/task").iterdir()
        worker = next(task for task in tasks if (task / "comm").read_text().strip() == "worker-0")
        with subprocess.Popen(["strace", "-q", "-o", trace_file, "-e", "trace=socket", "-p", worker.name]) as tracer:
            try:
                require(
                    poll_condition(lambda: "TracerPid:\t0" not in (worker / "status").read_text()),
                    "strace does not attach",
                )
                guest.receiver.settimeout(5)
                for _ in range(DATAGRAM_COUNT):
                    guest.send_datagram(bytes(1000 if IS_CONTROL else 2000), GSO_NONE if IS_CONTROL else GSO_UDP)
                    guest.receiver.recv(65536)
            finally:
                tracer.terminate()
        socket_count = trace_file.read_text().count("socket(")
        return (
            socket_count >= DATAGRAM_COUNT,
            f"the worker opened {socket_count} sockets for {DATAGRAM_COUNT} datagrams",
        )


run_case(check_case, has_bridge=True)
