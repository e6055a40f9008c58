#!/usr/bin/env python3
"""270,000 completed DNS exchanges, which is 180 s at 1,500 per second, do not exhaust the default table."""

from driver.addresses import VM_ADDRESS
from driver.case import run_case
from driver.dev_cluster import DevCluster
from driver.frames import EGRESS, INGRESS, build_tcp_frame, build_udp_frame
from driver.rules import build_rule

QUERY_COUNT = 270_000


def generate_exchanges():
    for index in range(QUERY_COUNT):
        client, port = f"198.18.{index // 50000}.1", 10000 + index % 50000
        yield build_udp_frame(client, VM_ADDRESS, port, 53), INGRESS
        yield build_udp_frame(VM_ADDRESS, client, 53, port), EGRESS


def check_case():
    with DevCluster(host_count=1) as cluster:
        cluster.create_vm("dns", "host-0", [build_rule("dns", 53), build_rule("ssh", 22, protocol="tcp")])
        dropped_count = cluster.get_verdicts("host-0", "dns", generate_exchanges()).count("table_full")
        ssh_verdict = cluster.get_verdict("host-0", "dns", build_tcp_frame("203.0.113.9", VM_ADDRESS, 40000, 22))
    failures = [] if ssh_verdict == "forwarded" and not dropped_count else [f"SSH {ssh_verdict}"]
    return bool(failures), "; ".join([*failures, f"{dropped_count} of {QUERY_COUNT} queries dropped"])


run_case(check_case)
