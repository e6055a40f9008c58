#!/usr/bin/env python3
"""A witness that listens on 0.0.0.0 answers from another address than the one it advertises, so a host gets no lease.

Trigger: the store node and the witnesses use `--listen 0.0.0.0:PORT --advertise SERVICE_ADDRESS:PORT`, as
docs/operations.md permits. The service address is a /32 on the loopback interface. The host has a stateful input
filter, which accepts only replies. Every TCP link works.
Expected (RFC 1122, 4.1.3.5): each reply leaves from the address that received the request, and the gate opens.
--dual-stack: the nodes listen on [::].
--control: the same network and filter, with `--listen SERVICE_ADDRESS:PORT`.
Needs root and nftables.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from driver.case import IS_CONTROL, run_case
from driver.errors import require
from driver.namespaces import create_peer, run_shell
from driver.waiting import poll_condition

BINARY = os.environ["EPOCHWALL_BINARY"]
SERVICE_ADDRESS, LINK_ADDRESS, HOST_ADDRESS = "10.9.9.1", "10.0.0.1", "10.0.0.101"
WILDCARD_ADDRESS = "[::]" if "--dual-stack" in sys.argv else "0.0.0.0"
LISTEN_ADDRESS = SERVICE_ADDRESS if IS_CONTROL else WILDCARD_ADDRESS
HOST_FILTER = """table inet host { chain input { type filter hook input priority 0; policy drop;
    ct state established,related accept; iif lo accept; tcp dport 7402 accept; meta l4proto udp counter; }; }"""


def run_command(line):
    return subprocess.run([BINARY, *line.split()], capture_output=True, text=True)


def start_role(role, node_id, options, namespace=None):
    credentials = f"--ca-file authority/ca.pem --certificate-file nodes/{node_id}.pem --key-file nodes/{node_id}.key"
    prefix = ["ip", "netns", "exec", namespace] if namespace else []
    with open(f"{node_id}.log", "w") as log_file:
        return subprocess.Popen([*prefix, BINARY, role, *f"{credentials} {options}".split()], stderr=log_file)


def get_listen_options(port):
    return f"--listen {LISTEN_ADDRESS}:{port} --advertise {SERVICE_ADDRESS}:{port} --stores {SERVICE_ADDRESS}:7400"


def read_agent_status():
    return json.loads(run_command("local status --data-directory agent --json").stdout or "{}")


def check_case():
    run_shell(f"ip address add {LINK_ADDRESS}/24 dev br0; ip address add {SERVICE_ADDRESS}/32 dev lo")
    create_peer("host", "02:00:00:00:00:65", [f"{HOST_ADDRESS}/24"])
    run_shell(f"ip route add default via {LINK_ADDRESS}; nft '{HOST_FILTER}'", "host")
    issue = "certificate issue --authority-directory authority --output-directory nodes --role"
    with tempfile.TemporaryDirectory() as directory:
        os.chdir(directory)
        for line in (
            "certificate create-authority --authority-directory authority",
            f"{issue} store --name {SERVICE_ADDRESS} store-1",
            f"{issue} witness witness-1 witness-2 witness-3",
            f"{issue} agent host-1",
            f"store init --data-directory store --id store-1 --token-file token --voter store-1={SERVICE_ADDRESS}:7400",
        ):
            result = run_command(line)
            require(result.returncode == 0, f"{line}: {result.stderr}")
        api_url = f"https://{SERVICE_ADDRESS}:7443"
        os.environ.update(EPOCHWALL_API=api_url, EPOCHWALL_CA_FILE="authority/ca.pem", EPOCHWALL_TOKEN_FILE="token")
        store_options = f"--data-directory store --api-listen {LISTEN_ADDRESS}:7443 --api-advertise {api_url}"
        agent_options = f"--data-directory agent --listen {HOST_ADDRESS}:7402 --relays {SERVICE_ADDRESS}:7400"
        processes = [
            start_role("store", "store-1", f"{store_options} {get_listen_options(7400)}"),
            *(start_role("witness", f"witness-{index}", get_listen_options(7410 + index)) for index in (1, 2, 3)),
            start_role("agent", "host-1", agent_options, "host"),
        ]
        try:
            require(poll_condition(lambda: "host-1" in run_command("host list").stdout, 30), "host-1 did not join")
            has_lease = poll_condition(lambda: read_agent_status().get("lease_remaining_ms", 0) > 0, 20)
            creation = run_command("vm create web --tenant acme --host host-1 --timeout-ms 8000")
            print(run_command("host list").stdout, creation.stdout, creation.stderr, sep="")
            print(*Path("host-1.log").read_text().splitlines()[-4:], sep="\n")
            drop_count = run_shell("nft list table inet host", "host").split("packets ")[1].split()[0]
            return not has_lease, f"the host has a lease: {has_lease}; its filter dropped {drop_count} UDP datagrams"
        finally:
            for process in processes:
                process.kill()
                process.wait()


run_case(check_case, has_bridge=True)
