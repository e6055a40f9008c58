#!/usr/bin/env python3
"""The Rust client neither fails over nor times out once a response's headers have arrived.

Trigger: `policy apply --timeout-ms 5000` removes one rule of a policy of 100,000 rules, with all three store nodes in `--api`.
The leader is paused while it sends the current rules. A TCP proxy in front of it only times the signal.
Expected (docs/api.md, Progress, docs/cli.md: Connecting): the command repeats the read on another node and succeeds, as two nodes serve.
Got: it waits 30 s, six times its timeout, and exits with 7, "no store node answered". The rule is not removed.
--kill: the leader is killed instead; the command exits with 7 at once.
--control: the leader is paused just before the command, not during the response.
"""

import contextlib
import json
import signal
import socket
import sys
import threading

from driver.addresses import CLIENT_PORT, get_address
from driver.case import run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import read_clock

PROXY_PORT = 7444
FAULT_OFFSET_BYTES = 256 << 10
TIMEOUT_SECONDS = 5


def copy_stream(source, destination, inject_fault=None):
    byte_count = 0
    with contextlib.suppress(OSError):
        while chunk := source.recv(16384):
            destination.sendall(chunk)
            byte_count += len(chunk)
            if inject_fault and byte_count >= FAULT_OFFSET_BYTES:
                inject_fault()
                inject_fault = None
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener, address, inject_fault):
    while True:
        client, server = listener.accept()[0], socket.socket()
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        if server.connect_ex((address, CLIENT_PORT)):
            client.close()
            continue
        threading.Thread(target=copy_stream, args=(client, server), daemon=True).start()
        threading.Thread(target=copy_stream, args=(server, client, inject_fault), daemon=True).start()


def list_violations():
    with Cluster(relay_count=0, host_count=1) as cluster:
        rules = [build_rule(f"rule-{index}", 1 + index % 65535, priority=index) for index in range(100_000)]
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": rules})
        rule_file = cluster.directory / "rules.json"
        rule_file.write_text(json.dumps({"rules": rules[1:]}))
        leader = cluster.get_status()["leader"]
        followers = [store for store in cluster.stores if store != leader]
        inject_fault = lambda: cluster.signal_nodes(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP, leader)
        listener = socket.create_server((get_address(leader), PROXY_PORT))
        threading.Thread(target=run_proxy, args=(listener, get_address(leader), inject_fault), daemon=True).start()
        urls = [
            f"https://{get_address(leader)}:{PROXY_PORT}",
            *(f"https://{get_address(store)}:{CLIENT_PORT}" for store in followers),
        ]
        if "--control" in sys.argv:
            inject_fault()
        start = read_clock()
        result = cluster.run_command(
            "policy",
            "apply",
            "acme.web",
            rule_file,
            "--timeout-ms",
            TIMEOUT_SECONDS * 1000,
            "--api",
            ",".join(urls),
            "--ca-file",
            cluster.certificates / "ca.pem",
            "--token",
            cluster.token,
            check=False,
        )
        duration = read_clock() - start
        print(f"{result.stdout}{result.stderr}exit code {result.returncode} after {duration:.1f} s")
        # The majority must serve, or the failure is legitimate.
        cluster.call_api("GET", "/v1/policies/acme.web/history", store=followers[0])
        return [f"exit code {result.returncode} after {duration:.1f} s with a timeout of {TIMEOUT_SECONDS} s"] * (
            result.returncode != 0
        )


run_case(list_violations)
