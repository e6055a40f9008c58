"""For each pair of roles, one node of a small cluster loses its links to the other role. Needs root."""

import itertools
import json
import subprocess
import sys
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed.cluster import create_rule
from testbed.dev_cluster import ApiConnection, DevCluster, start_dev_cluster
from testbed.namespaces import check_condition

from .common import Record, connect_to_leader, create_vm, list_nodes, send_probe
from .link_cuts import DIRECTIONS, cut_links, restart_in_network_namespace
from .outage import WEB_POLICY

ROLES = ("leader", "follower", "relay", "witness", "agent")
PEER_ROLES = ("leader", "store", "relay", "witness", "agent")
# The dedicated relays, and those inside the store nodes.
EVERY_RELAY = "relay+store"
HOST_COUNT = 6
CONCURRENT_CLUSTER_COUNT = 8
# Outlasts the removal of a silent relay and of a silent witness.
CUT_DURATION_S = 12
CHANGE_INTERVAL_S = 0.2
# Too many for an effect, so that hosts fetch the policy.
REPLACEMENT_RULE_COUNT = 1100
# A change that takes longer counts as delayed. Staging alone waits 250 ms for a silent host.
DELAY_THRESHOLD_MS = 400


def list_role_nodes(cluster: DevCluster, role: str) -> list[Record]:
    if role in ("leader", "follower"):
        leader = connect_to_leader(cluster).call("GET", "/v1/cluster")["leader"]
        return [node for node in list_nodes(cluster, "store") if (node["id"] == leader) == (role == "leader")]
    return [node for part in role.split("+") for node in list_nodes(cluster, part)]


def build_change(index: int) -> tuple[str, Record]:
    """Returns the method and the body of an edit, or for an odd `index` of a replacement."""
    ports = range(1000, 1000 + (REPLACEMENT_RULE_COUNT if index % 2 else 1))
    rules = [create_rule(f"rule-{index}-{port}", "ingress", "tcp", destination_ports=str(port)) for port in ports]
    return ("PUT", {"rules": WEB_POLICY["rules"] + rules}) if index % 2 else ("PATCH", {"add": rules})


def measure_change(connections: deque[ApiConnection], index: int) -> float:
    """Returns the milliseconds until change `index` is enforced. After a 503, the next connection is tried and kept."""
    (method, body), start_time = build_change(index), time.monotonic()
    while True:
        connections[0].headers |= {"Idempotency-Key": f"change-{index}", "Epochwall-Failover": "true"}
        status, content = connections[0].send(method, "/v1/policies/t.web", json.dumps(body).encode())
        elapsed_s = time.monotonic() - start_time
        if status == 200:
            return elapsed_s * 1000
        check_condition(status == 503 and elapsed_s < CUT_DURATION_S, f"change {index} returned {status}: {content!r}")
        connections.rotate()


def probe_hosts(cluster: DevCluster, hosts: list[str], deadline: float) -> list[bool]:
    results: list[bool] = []
    while time.monotonic() < deadline:
        results += [send_probe(cluster, host, f"web-{host}") == (True, True) for host in hosts]
        time.sleep(0.02)
    return results


def measure_pair(binary: Path, role: str, peer_role: str, direction: str) -> None:
    restart_in_network_namespace()
    with start_dev_cluster(binary, "--hosts", str(HOST_COUNT), "--relays", "3", is_quiet=True) as cluster:
        api = connect_to_leader(cluster)
        api.call("PUT", "/v1/policies/t.web", WEB_POLICY)
        for host in cluster.probe_addresses:
            create_vm(api, f"web-{host}", "t.web", host)
        # Agents open their second links.
        time.sleep(4)
        node, peers = list_role_nodes(cluster, role)[0], list_role_nodes(cluster, peer_role)
        hosts = [host for host in cluster.probe_addresses if (host, peer_role) != (node["id"], EVERY_RELAY)]
        follower_urls = set(cluster.urls) - {cluster.find_leader_url()}
        connections = deque([api, *(ApiConnection(cluster, url, cluster.token) for url in follower_urls)])
        latencies_ms: list[float] = []
        with cut_links(node, peers, direction), ThreadPoolExecutor() as executor:
            deadline = time.monotonic() + CUT_DURATION_S
            probes = executor.submit(probe_hosts, cluster, hosts, deadline)
            while time.monotonic() < deadline:
                latencies_ms.append(measure_change(connections, len(latencies_ms)))
                time.sleep(CHANGE_INTERVAL_S)
        time.sleep(2)
        statuses = connect_to_leader(cluster).call("GET", "/v1/hosts")["items"]
        dropped_s = sum(status["dropped_vm_seconds"] for status in statuses if status["id"] in hosts)
    delays_ms = [latency for latency in latencies_ms if latency > DELAY_THRESHOLD_MS]
    print(
        f"slowest of {len(latencies_ms)} changes {max(latencies_ms):.0f};",
        f"{len(delays_ms)} delayed, by {sum(delays_ms):.0f} in all;",
        f"{sum(probes.result())} of {len(probes.result())} probes forwarded; {dropped_s:.3f} VM-seconds dropped",
    )


def measure_link_pairs(binary: Path, arguments: list[str]) -> None:
    """Cuts the links of each pair of roles in each direction, as root. `ROLE PEER_ROLE DIRECTION` selects one case."""
    pairs = [pair for pair in itertools.product(ROLES, PEER_ROLES) if pair != ("leader", "leader")]
    cases = [[*pair, direction] for pair in [*pairs, ("agent", EVERY_RELAY)] for direction in DIRECTIONS]
    if arguments:
        check_condition(arguments in cases, f"expected one of {pairs} and one of {DIRECTIONS}, got {arguments}")
        measure_pair(binary, *arguments)
        return

    def run_case(case: list[str]) -> bool:
        command: list[str | Path] = [sys.executable, sys.argv[0], "--binary", binary, "link-pairs", *case]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        print(f"{' '.join(case)}: {result.stdout.strip() or result.stderr[-300:]}", flush=True)
        return result.returncode == 0

    with ThreadPoolExecutor(CONCURRENT_CLUSTER_COUNT) as executor:
        failure_count = list(executor.map(run_case, cases)).count(False)
    check_condition(failure_count == 0, f"{failure_count} of {len(cases)} cases had a failed call")
