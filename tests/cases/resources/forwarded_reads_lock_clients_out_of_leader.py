#!/usr/bin/env python3
"""Concurrent reads on one HTTP/2 connection to a follower take every API connection of the leader.

Trigger: the store nodes may open 8,192 files, so each accepts about 2,000 API connections. An orchestrator sends 20,000 requests for a
page of 1,000 VMs on one connection to a follower, which allows 65,536, and reads the responses. There is no fault.
Expected (docs/api.md, Limits and Overload: "No caller's write waits for a read's job"): another tenant's writes on new connections
to the leader succeed. The store may refuse or delay the reads.
Got: the follower opens one connection to the leader for each outstanding read. They all show a valid token, so the leader evicts
none, and closes every new connection before its handshake.
--control: the same requests go to the leader.
Options: --requests N, --files N.
"""

import argparse
import collections
import resource
import time

from driver.case import run_case
from driver.load import LoadCluster, run_in_background
from driver.overload import Http2Client
from driver.rules import BASE_RULE, build_rule
from driver.waiting import read_clock

VM_COUNT, LOAD_SECONDS = 2000, 20


def parse_options():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    for name, default in [("--requests", 20_000), ("--files", 8192)]:
        parser.add_argument(name, type=int, default=default)
    return parser.parse_args()


def check_case():
    options = parse_options()
    resource.setrlimit(resource.RLIMIT_NOFILE, (options.files, options.files))
    with LoadCluster() as cluster:
        follower = next(store for store in cluster.stores if store != cluster.leader)
        neighbor_token = cluster.create_tenant("neighbor", ["host-0"])
        cluster.create_tenant("busy", ["host-1"] * VM_COUNT)
        token = cluster.create_token("scheduler", "orchestrator")

        def send_reads():
            client = Http2Client(cluster, cluster.leader if options.control else follower, token)
            client.socket.sendall(b"".join(client.encode_request("GET", "/v1/vms") for _ in range(options.requests)))
            return client.read_responses(options.requests, LOAD_SECONDS)

        statuses, deadline = collections.Counter(), read_clock() + LOAD_SECONDS
        with run_in_background(send_reads, "answered reads"):
            while read_clock() < deadline:
                body = {"rules": [BASE_RULE, build_rule("changing", 1 + statuses.total())]}
                statuses[cluster.send_request("PUT", "/v1/policies/neighbor.main", body, token=neighbor_token)[0]] += 1
                time.sleep(0.2)
        summary = (
            f"the statuses of another tenant's writes on the leader, where 0 is a closed connection: {dict(statuses)}"
        )
        return set(statuses) != {200}, summary


run_case(check_case)
