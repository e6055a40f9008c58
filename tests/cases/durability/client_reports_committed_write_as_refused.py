#!/usr/bin/env python3
"""The Rust client reports a write that it has committed as a definite refusal, if its own repeat gets 408.

Trigger: `policy patch --add` of 250 rules through a TCP proxy with two faults. The first attempt's connection closes before
its response. The upload of the client's automatic repeat then stalls for over 20 s, while other connections work.
Expected (Durability, docs/cli.md): exit code 0, or 6 for an unknown outcome.
Got: exit code 4, "nothing changed", with HTTP 408. The rules are committed, and the host forwards under them.
--control: only the response is lost; the repeat does not stall.
"""

import contextlib
import itertools
import json
import socket
import sys
import threading

from driver.addresses import CLIENT_PORT, get_address
from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule

PROXY_PORT = 7444
RULE_COUNT = 250
# More than a TLS handshake and the first record of the request, and less than the whole request.
STALL_OFFSET_BYTES = 20_000


def relay_connection(client, server_address, upload_indexes):
    server = socket.create_connection(server_address)
    is_response_lost = threading.Event()

    def copy_responses():
        with contextlib.suppress(OSError):
            while (chunk := server.recv(65536)) and not is_response_lost.is_set():
                client.sendall(chunk)
            client.shutdown(socket.SHUT_RDWR)

    threading.Thread(target=copy_responses, daemon=True).start()
    byte_count, upload_index = 0, None
    with contextlib.suppress(OSError):
        while chunk := client.recv(1024):
            byte_count += len(chunk)
            if byte_count > STALL_OFFSET_BYTES and upload_index is None:
                # The delay lets the TLS session tickets pass before the response is discarded.
                threading.Event().wait(0.05)
                upload_index = next(upload_indexes)
                if upload_index == 0:
                    is_response_lost.set()
            if upload_index != 1 or "--control" in sys.argv:
                server.sendall(chunk)


def run_proxy(listener, server_address):
    upload_indexes = itertools.count()
    while True:
        threading.Thread(
            target=relay_connection, args=(listener.accept()[0], server_address, upload_indexes), daemon=True
        ).start()


def list_violations():
    with Cluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("web", "host-0", [])
        rule_file = cluster.directory / "rules.json"
        rule_file.write_text(json.dumps([build_rule(f"rule-{index}", 1000 + index) for index in range(RULE_COUNT)]))
        address = get_address(cluster.get_status()["leader"])
        listener = socket.create_server((address, PROXY_PORT))
        threading.Thread(target=run_proxy, args=(listener, (address, CLIENT_PORT)), daemon=True).start()
        result = cluster.run_command(
            "policy",
            "patch",
            "acme.web",
            "--add",
            rule_file,
            "--api",
            f"https://{address}:{PROXY_PORT}",
            "--ca-file",
            cluster.certificates / "ca.pem",
            "--token",
            cluster.token,
            check=False,
        )
        print(f"{result.stdout}{result.stderr}exit code {result.returncode}")
        if not cluster.is_forwarded("host-0", "web", 1000):
            raise RuntimeError("the first attempt was not committed")
        return [f"exit code {result.returncode}, but the host forwards under the added rules"] * (
            result.returncode not in (0, 6)
        )


run_case(list_violations)
