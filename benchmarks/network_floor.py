#!/usr/bin/env python3
"""Measures what a network and a disk alone cost a change: round trips, scatter-gather rounds and fdatasync."""

import argparse
import os
import random
import selectors
import socket
import tempfile
import time
from collections.abc import Callable

MESSAGE = bytes(128)


def serve_echo(port: int, duration_s: float) -> None:
    selector = selectors.DefaultSelector()
    listener = socket.create_server(("", port))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    selector.register(listener, selectors.EVENT_READ)
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for key, _ in selector.select(1):
            connection = key.fileobj
            assert isinstance(connection, socket.socket)
            if connection is listener:
                selector.register(listener.accept()[0], selectors.EVENT_READ)
            elif data := connection.recv(4096):
                connection.sendall(data)
            else:
                selector.unregister(connection)
                connection.close()


def print_latency(name: str, operation: Callable[[], None], count: int, interval_s: float) -> None:
    samples_ms = []
    for _ in range(count):
        start = time.perf_counter()
        operation()
        elapsed_s = time.perf_counter() - start
        samples_ms.append(elapsed_s * 1000)
        time.sleep(max(0.0, interval_s - elapsed_s))
    samples_ms.sort()
    p50, p99 = samples_ms[count // 2], samples_ms[count * 99 // 100]
    print(f"{name:24} p50 {p50:7.3f} ms  p99 {p99:7.3f} ms  max {samples_ms[-1]:7.3f} ms")


def exchange_messages(connections: list[socket.socket]) -> None:
    for connection in connections:
        connection.sendall(MESSAGE)
    for connection in connections:
        if len(connection.recv(len(MESSAGE), socket.MSG_WAITALL)) != len(MESSAGE):
            raise ConnectionError(f"{connection.getpeername()} closed the connection")


def measure_network(peers: list[str], port: int, fanouts: list[int], count: int, interval_s: float) -> None:
    connections = [socket.create_connection((peer, port)) for peer in peers]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for fanout in fanouts:

        def run_round(peer_count: int = fanout) -> None:
            exchange_messages(random.sample(connections, peer_count))

        print_latency(f"round with {fanout} peers", run_round, count, interval_s)


def measure_disk(directory: str, count: int, interval_s: float) -> None:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        file.write(bytes(count * len(MESSAGE)))
        os.fsync(file.fileno())
        file.seek(0)

        def append_record() -> None:
            file.write(MESSAGE)
            os.fdatasync(file.fileno())

        print_latency("fdatasync", append_record, count, interval_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--serve", type=float, metavar="SECONDS", help="echo messages for this long")
    parser.add_argument("--peers", nargs="*", default=[], help="machines that run --serve")
    parser.add_argument("--fanouts", nargs="*", type=int, default=[1], help="numbers of peers in a round")
    parser.add_argument("--directory", help="measure fdatasync in this directory")
    parser.add_argument("--port", type=int, default=7999)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--rate", type=float, default=300, help="operations per second")
    arguments = parser.parse_args()
    if arguments.serve:
        serve_echo(arguments.port, arguments.serve)
    if arguments.peers:
        measure_network(arguments.peers, arguments.port, arguments.fanouts, arguments.count, 1 / arguments.rate)
    if arguments.directory:
        measure_disk(arguments.directory, arguments.count, 1 / arguments.rate)


if __name__ == "__main__":
    main()
