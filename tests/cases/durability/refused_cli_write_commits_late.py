#!/usr/bin/env python3
"""NA1 with one CLI command: it exits with 4 ("refused with no change"), and its own first attempt then commits.

Trigger: the path from the client to its first store node delays everything after the TLS ClientHello by 4 s. `policy delete`
of an attached policy fails over to another node, which refuses it. The policy is then detached.
Expected (Durability, docs/cli.md): after exit code 4 the policy stays. An exit code that says "unconfirmed" also passes.
Got: the delayed attempt deletes the policy, although the client knew that this attempt was unanswered.
--control: the path has no delay.
"""

import contextlib
import queue
import socket
import threading
import time

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE
from driver.waiting import read_clock

PROXY_PORT, REFUSED_EXIT_CODE = 7444, 4
DELAY_SECONDS = 0 if IS_CONTROL else 4


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def copy_stream(source, destination, delay_seconds):
    """Delays every chunk but the first, and the end of the stream, by `delay_seconds`."""
    chunks = queue.SimpleQueue()

    def deliver_chunks():
        with contextlib.suppress(OSError):
            for due_at, chunk in iter(chunks.get, None):
                time.sleep(max(0, due_at - read_clock()))
                destination.sendall(chunk) if chunk else destination.shutdown(socket.SHUT_WR)

    start_thread(deliver_chunks)
    with contextlib.suppress(OSError):
        chunks.put((0, source.recv(65536)))
        while chunk := source.recv(65536):
            chunks.put((read_clock() + delay_seconds, chunk))
    chunks.put((read_clock() + delay_seconds, b""))
    chunks.put(None)


def serve_proxy(listener, address):
    while True:
        client, server = listener.accept()[0], socket.create_connection((address, CLIENT_PORT))
        start_thread(copy_stream, client, server, DELAY_SECONDS)
        start_thread(copy_stream, server, client, 0)


def list_violations():
    with Cluster(relay_count=1, host_count=1, spare_store_count=0) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        leader = cluster.get_status()["leader"]
        address = get_address(next(store for store in cluster.stores if store != leader))
        start_thread(serve_proxy, socket.create_server((address, PROXY_PORT)), address)
        urls = f"https://{address}:{PROXY_PORT},https://{get_address(leader)}:{CLIENT_PORT}"
        start = read_clock()
        result = cluster.run_command(
            "policy",
            "delete",
            "acme.vm",
            "--api",
            urls,
            "--ca-file",
            cluster.certificates / "ca.pem",
            "--token",
            cluster.token,
            check=False,
        )
        print(f"{result.stderr}exit code {result.returncode} after {read_clock() - start:.1f} s")
        require(result.returncode, "an attached policy was deleted")
        cluster.call_api("PATCH", "/v1/vms/vm", {"policies": []})
        time.sleep(DELAY_SECONDS + 2)
        status = cluster.send_request("GET", "/v1/policies/acme.vm")[0]
        return ["the command exited with 4, and the policy is deleted"] * (
            result.returncode == REFUSED_EXIT_CODE and status == 404
        )


run_case(list_violations)
