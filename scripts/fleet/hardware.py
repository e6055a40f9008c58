"""Measures what this machine's disk and loopback network can do with no product in the way."""

import os
import socket
import statistics
import tempfile
import time
from pathlib import Path

from fleet.common import Record

REPEAT_COUNT = 500
BLOCK = bytes(1 << 20)
BLOCK_COUNT = 256


def measure_disk(directory: Path) -> Record:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        start_time = time.perf_counter()
        for _ in range(BLOCK_COUNT):
            file.write(BLOCK)
        os.fdatasync(file.fileno())
        write_seconds, sync_seconds = time.perf_counter() - start_time, []
        for index in range(REPEAT_COUNT):
            start_time = time.perf_counter()
            os.pwrite(file.fileno(), bytes(512), index * 512)
            os.fdatasync(file.fileno())
            sync_seconds.append(time.perf_counter() - start_time)
    return {
        "sync_ms": statistics.median(sync_seconds) * 1e3,
        "disk_bytes_per_second": len(BLOCK) * BLOCK_COUNT / write_seconds,
    }


def measure_loopback() -> Record:
    """Uses one plain TCP connection to a sleeping process on another core."""
    with socket.create_server(("127.0.0.1", 0)) as listener, socket.create_connection(listener.getsockname()) as client:
        cpus = sorted(os.sched_getaffinity(0))
        if (pid := os.fork()) == 0:
            os.sched_setaffinity(0, cpus[-1:])
            server, buffer = listener.accept()[0], bytearray(BLOCK)
            for _ in range(REPEAT_COUNT):
                server.sendall(server.recv(1))
            for _ in range(BLOCK_COUNT):
                server.recv_into(buffer, len(buffer), socket.MSG_WAITALL)
            os._exit(0)
        os.sched_setaffinity(0, cpus[:1])
        round_trip_seconds = []
        for _ in range(REPEAT_COUNT):
            time.sleep(0.0005)
            start_time = time.perf_counter()
            client.sendall(b"x")
            client.recv(1)
            round_trip_seconds.append(time.perf_counter() - start_time)
        start_time = time.perf_counter()
        for _ in range(BLOCK_COUNT):
            client.sendall(BLOCK)
        os.waitpid(pid, 0)
        send_seconds = time.perf_counter() - start_time
        os.sched_setaffinity(0, cpus)
    return {
        "round_trip_ms": statistics.median(round_trip_seconds) * 1e3,
        "link_bytes_per_second": len(BLOCK) * BLOCK_COUNT / send_seconds,
    }
