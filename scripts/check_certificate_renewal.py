#!/usr/bin/env python3
"""Runs a cluster with one-minute certificates through relay restarts, and fails if a packet is dropped."""

import argparse
import itertools
import os
import select
import signal
import subprocess
import time
from contextlib import ExitStack
from typing import Any

from testbed.cluster import add_binary_option, create_rule
from testbed.dev_cluster import ApiConnection, DevCluster, start_dev_cluster
from testbed.namespaces import check_condition
from testbed.probes import FORWARDED, INGRESS, ProbeClient
from testbed.traffic import RepeatingTask

VALIDITY_S = 60
RESTART_INTERVAL_S = 5
HOST_COUNT = 4
SERVICE_PORT = 7


def restart_node(node: dict[str, Any]) -> None:
    with open(os.pidfd_open(node["pid"])) as process:
        signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
        check_condition(bool(select.select([process], [], [], 30)[0]), f"{node['id']} did not exit")
    with open(node["log_file"], "a") as log:
        node["pid"] = subprocess.Popen(node["command"], stderr=log).pid


def check_renewal(cluster: DevCluster, duration_s: int, cleanup: ExitStack) -> None:
    def call_api(method: str, path: str, body: object = None) -> Any:  # noqa: ANN401
        """Each call has a new connection, so OpenSSL verifies the store's current certificate."""
        return ApiConnection(cluster, cluster.urls[0], cluster.token).call(method, path, body)

    rules = [create_rule("service", "ingress", "udp", destination_ports=str(SERVICE_PORT))]
    call_api("PUT", "/v1/policies/web", {"rules": rules})
    hosts = list(cluster.probe_addresses)
    for host in hosts:
        call_api("PUT", f"/v1/vms/vm-{host}", {"tenant": "acme", "policies": ["web"]})
        call_api("POST", f"/v1/vms/vm-{host}/place", {"host": host})
    client = ProbeClient(cluster.probe_addresses)

    def probe_hosts() -> None:
        for host in hosts:
            reply = client.send_datagram(host, f"vm-{host}", INGRESS, 1024, SERVICE_PORT)
            check_condition(reply.verdict == FORWARDED, f"{host} dropped a packet: {reply}")

    task = RepeatingTask(probe_hosts, 0.002, cleanup)
    relays, restart_count = itertools.cycle(cluster.read_nodes("relay")), duration_s // RESTART_INTERVAL_S
    for index in range(restart_count):
        restart_node(next(relays))
        time.sleep(RESTART_INTERVAL_S)
        call_api("PATCH", "/v1/policies/web", {"add": [create_rule(f"rule-{index}", "egress", "tcp")]})
        task.wait_for_progress("no packet is dropped")
        status = call_api("GET", "/v1/cluster")
        check_condition(all(relay["is_healthy"] for relay in status["relays"]), f"a relay did not return: {status}")
        check_condition(status["certificates"]["overdue_count"] == 0, f"a renewal is overdue: {status}")
    node_count = sum(len(cluster.read_nodes(role)) for role in ("store", "relay", "witness", "agent"))
    check_condition(call_api("GET", "/v1/cluster")["certificates"]["count"] == node_count, "a node has not reported")
    print(f"{node_count} nodes, {restart_count} relay restarts in {duration_s} s: 0 of {client.sent_count} dropped")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--duration", type=int, default=3 * VALIDITY_S, help="in seconds")
    arguments = parser.parse_args()
    options = (f"--hosts={HOST_COUNT}", f"--certificate-seconds={VALIDITY_S}")
    with start_dev_cluster(arguments.binary, *options, is_quiet=True) as cluster, ExitStack() as cleanup:
        check_renewal(cluster, arguments.duration, cleanup)


if __name__ == "__main__":
    main()
