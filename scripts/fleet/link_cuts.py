"""Drops the packets between nodes with nftables during `bench fleet`, in a network namespace of its own. Needs root."""

import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from testbed.dev_cluster import ApiConnection, DevCluster

from .common import Record

NAMESPACE_VARIABLE = "BENCHMARK_FLEET_IN_NAMESPACE"
DIRECTIONS = ("inbound", "outbound", "both")


def restart_in_network_namespace() -> None:
    """Replaces this process with the same command in a new network namespace, and returns in that one."""
    if NAMESPACE_VARIABLE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], os.environ | {NAMESPACE_VARIABLE: "1"})
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def create_link_cut(start_s: int, duration_s: int, node: str, *peer_roles: str) -> list[Record]:
    """`node` is an id, or `leader`."""
    times = {"time_ms": start_s * 1000, "duration_ms": duration_s * 1000}
    return [{"type": "link_cut", "node": node, "peer_roles": peer_roles, **times}]


def get_source_address(node: Record) -> str:
    return str(node["command"][node["command"].index("--source-address") + 1])


@contextmanager
def cut_links(node: Record, peers: list[Record], direction: str) -> Iterator[None]:
    """Drops the packets between `node` and `peers`. `direction` is one of `DIRECTIONS`, as seen from `node`."""
    address = get_source_address(node)
    others = ", ".join({get_source_address(peer) for peer in peers} - {address})
    rules = {
        "inbound": f"ip daddr {address} ip saddr {{ {others} }} drop;",
        "outbound": f"ip saddr {address} ip daddr {{ {others} }} drop;",
    }
    selected = " ".join(rule for name, rule in rules.items() if direction in (name, "both"))
    table = f"table ip link_cut {{ chain input {{ type filter hook input priority 0; {selected} }}; }}\n"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "link_cut"], check=True)


def apply_link_cuts(directory: Path, cuts: list[Record]) -> None:
    """Call this when the replay starts on the cluster in `directory`. `cuts` are in order, and do not overlap."""
    start_time = time.monotonic()
    manifest = json.loads((directory / "cluster.json").read_text())
    cluster = DevCluster(directory, manifest["api"], manifest["ca_file"], manifest["token"], {})
    nodes = {node["id"]: node for node in manifest["nodes"]}
    for cut in cuts:
        time.sleep(max(0, start_time + cut["time_ms"] / 1000 - time.monotonic()))
        leader = ApiConnection(cluster, cluster.urls[0], cluster.token).call("GET", "/v1/cluster")["leader"]
        peers = [node for node in nodes.values() if node["role"] in cut["peer_roles"]]
        with cut_links(nodes[leader if cut["node"] == "leader" else cut["node"]], peers, "both"):
            time.sleep(cut["duration_ms"] / 1000)
