"""The client does not fail over within a response's body if a follower forwards it.

Trigger: `policy apply` removes one rule of a policy of 100,000 rules, with all three store nodes in `--api`, a follower first.
The leader is paused while the follower forwards the current rules. A TCP proxy in front of the follower only times the signal.
Expected (docs/api.md, Progress): the read is repeated, and the command succeeds, because two nodes serve within a second.
Got: the command waits out its timeout and exits with 7. The rule is not removed.
--control: the leader is paused just before the command.
"""

import contextlib
import json
import signal
import socket
import subprocess
import threading

from driver.addresses import CLIENT_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import read_clock

FAULT_OFFSET_BYTES = 256 << 10
TIMEOUT_MS = 10_000


def copy_stream(source, destination, inject_fault=None):
    byte_count = 0
    with contextlib.suppress(OSError):
        while chunk := source.recv(16384):
            destination.sendall(chunk)
            byte_count += len(chunk)
            if inject_fault and byte_count >= FAULT_OFFSET_BYTES:
                inject_fault()
                inject_fault = None
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener, address, inject_fault):
    while True:
        client, server = listener.accept()[0], socket.socket()
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
        server.connect((address, CLIENT_PORT))
        threading.Thread(target=copy_stream, args=(client, server), daemon=True).start()
        threading.Thread(target=copy_stream, args=(server, client, inject_fault), daemon=True).start()


def check_failover():
    with Cluster(relay_count=0, host_count=1) as cluster:
        rules = [build_rule(f"rule-{index}", 1 + index % 65535, priority=index) for index in range(100_000)]
        rules = [{**rule, "description": "x" * 100} for rule in rules]
        cluster.call_api("PUT", "/v1/policies/acme.web", {"rules": rules})
        rule_file = cluster.directory / "rules.json"
        rule_file.write_text(json.dumps({"rules": rules[1:]}))
        leader = cluster.get_status()["leader"]
        first, second = [store for store in cluster.stores if store != leader]
        pause_leader = lambda: cluster.signal_nodes(signal.SIGSTOP, leader)
        listener = socket.create_server((get_address(first), 0))
        threading.Thread(target=run_proxy, args=(listener, get_address(first), pause_leader), daemon=True).start()
        urls = [f"https://{get_address(first)}:{listener.getsockname()[1]}"]
        urls += [f"https://{get_address(store)}:{CLIENT_PORT}" for store in (second, leader)]
        if IS_CONTROL:
            pause_leader()
        arguments = ("policy", "apply", "acme.web", rule_file, "--timeout-ms", TIMEOUT_MS)
        start = read_clock()
        result = subprocess.run(cluster.build_client_command(*arguments, urls=urls), capture_output=True, text=True)
        duration = read_clock() - start
        print(result.stderr, end="")
        # The majority must serve, or the failure is legitimate.
        cluster.call_api("GET", "/v1/policies/acme.web/history", store=first)
        return result.returncode != 0, f"`policy apply` exits with {result.returncode} after {duration:.1f} s"


run_case(check_failover)
