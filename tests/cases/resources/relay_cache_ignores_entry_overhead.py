"""A relay's memory grows by several times the size that its body cache counts, so its 128 MiB limit does not hold it to 256 MiB.

Trigger: hosts fetch many small bodies: policies, address sets and groups of a few entries each.
Expected (docs/performance.md, Sizing): a relay needs 256 MiB, of which 128 cache rule bodies. So its memory may grow by at most
    twice `epochwall_relay_cached_bytes`.
Got: the ratio that is printed. The cache evicts only when the counted size reaches 128 MiB.
--control: each policy has 800 rules.
"""

import re
import urllib.request
from pathlib import Path

from driver.addresses import get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import build_rule
from driver.waiting import wait_until

GATE_CLOSED, METRICS_PORT = 1, 9100
MAX_GROWTH_RATIO = 2


class MeteredCluster(Cluster):
    def build_command(self, node):
        flags = ["--metrics-listen", f"{get_address(node)}:{METRICS_PORT}"] if node.startswith("relay") else []
        return super().build_command(node) + flags

    def get_cached_bytes(self, relay):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        metrics = opener.open(f"http://{get_address(relay)}:{METRICS_PORT}/metrics").read().decode()
        return int(float(re.search(r"^epochwall_relay_cached_bytes (\S+)", metrics, re.M)[1]))


def build_filler_rules(count):
    return [
        build_rule(f"f{index}", 1 + index * 79 % 65000)
        | {"protocol": ["tcp", "udp"][index % 2], "source": f"172.16.{index >> 8}.{index & 255}"}
        for index in range(count)
    ]


def measure_relay(cluster):
    """Returns (anonymous resident bytes, the bytes that the cache counts)."""
    status = Path(f"/proc/{cluster.processes['relay-0'].pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) * 1024, cluster.get_cached_bytes("relay-0")


def find_violation():
    with MeteredCluster(relay_count=1, host_count=1, has_runtime_directories=True) as cluster:
        rules, samples = build_filler_rules(800 if IS_CONTROL else 2), []
        for round_index in range(20 if IS_CONTROL else 60):
            names = [f"acme.p{round_index}-{index}" for index in range(64 if IS_CONTROL else 512)]
            vms = [
                {"id": f"vm{index}", "tenant": "acme", "policies": names[index::32], "host": "host-0"}
                for index in range(32)
            ]
            vms = [{key: value for key, value in vm.items() if key != "host" or round_index == 0} for vm in vms]
            cluster.call_api(
                "POST", "/v1/bulk", {"policies": [{"id": name, "rules": rules} for name in names], "vms": vms}
            )
            require(
                wait_until(lambda: cluster.send_probe("host-0", "vm31", 1)[0] != GATE_CLOSED, 20) is not None,
                "vm31 is closed",
            )
            samples.append(measure_relay(cluster))
        resident_growth, cached_growth = (last - first for first, last in zip(samples[4], samples[-1], strict=True))
        require(cached_growth > 0, "the relay cached no body")
        ratio = resident_growth / cached_growth
        result = f"memory grew by {resident_growth / 2**20:.1f} MiB for {cached_growth / 2**20:.1f} MiB of cached bodies: {ratio:.1f} times"
        print(result)
        return [result] if ratio > MAX_GROWTH_RATIO else []


run_case(find_violation)
