"""An idle fleet, with and without its store."""

import contextlib
import json
import time
from collections import Counter
from pathlib import Path

from testbed.cluster import create_rule
from testbed.dev_cluster import ApiConnection, DevCluster, start_dev_cluster

from .common import (
    connect_to_leader,
    create_vm,
    format_usage,
    kill_nodes,
    list_nodes,
    measure_wait,
    run_json,
    send_probe,
    start_node,
)

OUTAGE_HOST_COUNT = 1000
WEB_POLICY = {"rules": [create_rule("web", "ingress", "tcp", destination_ports="443")]}


def count_packets() -> int:
    """Returns the number of TCP segments and UDP datagrams that this machine has sent."""
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    tables = {
        names[0]: dict(zip(names, values, strict=True)) for names, values in zip(lines[::2], lines[1::2], strict=True)
    }
    return int(tables["Tcp:"]["OutSegs"]) + int(tables["Udp:"]["OutDatagrams"])


def measure_idle(binary: Path, arguments: list[str]) -> None:
    """Prints CPU and packets of 1,000 idle hosts, then without a store. Arguments go to `dev up`."""
    with start_dev_cluster(binary, "--hosts", "1000", "--relays", "3", *arguments) as cluster:
        scenario = ["--scenario", "steady", "--hosts", "1000", "--duration", "0"]
        run_json(binary, "bench", "fleet", "--cluster", cluster.directory, *scenario)
        for title, killed_nodes in (("idle", []), ("without a store", list_nodes(cluster, "store"))):
            kill_nodes(killed_nodes)
            time.sleep(2)
            start_time, first_count = time.monotonic(), count_packets()
            usage = run_json(binary, "dev", "usage", "--dir", cluster.directory, "--duration", "10")
            rate = (count_packets() - first_count) / (time.monotonic() - start_time)
            print(f"{title}: cpu {format_usage(usage, 'mean_cpu_percent')}, {rate:.0f} packets/s;", end=" ")
        print()


def send_request(cluster: DevCluster, method: str, path: str, body: object = None) -> tuple[int, bytes]:
    """Tries every store node, and returns the first success or the last answer. The status is 0 if none answered."""
    answer = (0, b"")
    for url in cluster.urls:
        with contextlib.suppress(OSError):
            encoded = None if body is None else json.dumps(body).encode()
            answer = ApiConnection(cluster, url, cluster.token).send(method, path, encoded)
        if answer[0] == 200:
            break
    return answer


def count_log_lines(cluster: DevCluster, role: str, text: str) -> int:
    return sum(Path(node["log_file"]).read_text().count(text) for node in list_nodes(cluster, role))


def measure_outage(binary: Path, arguments: list[str]) -> None:
    """Kills every store node and relay for as many seconds as the first argument says. The rest go to `dev up`."""
    duration_s = float(arguments[0])
    with start_dev_cluster(binary, "--hosts", str(OUTAGE_HOST_COUNT), "--relays", "3", *arguments[1:]) as cluster:
        scenario = ["--scenario", "steady", "--hosts", str(OUTAGE_HOST_COUNT), "--duration", "0"]
        run_json(binary, "bench", "fleet", "--cluster", cluster.directory, *scenario)
        api = connect_to_leader(cluster)
        stores, relays, witnesses = (list_nodes(cluster, role) for role in ("store", "relay", "witness"))
        api.call("PUT", "/v1/policies/t.web", WEB_POLICY)
        hosts = {f"web-{index}": f"host-{index}" for index in range(OUTAGE_HOST_COUNT)}
        for vm, host in hosts.items():
            create_vm(api, vm, "t.web", host)
        epoch = api.call("POST", "/v1/vms/web-0/migration", {"target": "host-1"})["epoch"]
        verdicts: Counter[tuple[bool, bool] | None] = Counter()

        def probe_hosts(seconds: float) -> None:
            deadline = time.monotonic() + seconds
            while time.monotonic() < deadline:
                verdicts.update(send_probe(cluster, host, vm) for vm, host in hosts.items())
                time.sleep(0.5)

        def read_counters() -> tuple[float, int, int]:
            time.sleep(2)
            items = connect_to_leader(cluster).call("GET", f"/v1/hosts?limit={OUTAGE_HOST_COUNT}")["items"]
            sessions = count_log_lines(cluster, "agent", "session opened")
            lapses = count_log_lines(cluster, "agent", "after it had run out")
            return sum(host["dropped_vm_seconds"] for host in items), sessions, lapses

        counters_before = read_counters()
        kill_nodes([*stores, *relays])
        probe_hosts(duration_s / 3)
        kill_nodes(witnesses[:1])
        probe_hosts(duration_s / 3)
        source_directory = list_nodes(cluster, "agent")[0]["data_directory"]
        run_json(binary, "local", "--data-directory", source_directory, "release", "web-0", "--epoch", str(epoch))
        hosts["web-0"] = "host-1"
        print("after the release, (open, forwarded) on source and target:", end=" ")
        print(*(send_probe(cluster, host, "web-0") for host in ("host-0", "host-1")))
        probe_hosts(duration_s / 3)

        start_node(stores[0])
        measure_wait("a store node answers", lambda: send_request(cluster, "GET", "/healthz")[0] == 200)
        print("change without a majority:", *send_request(cluster, "PUT", "/v1/policies/t.web", WEB_POLICY))
        for node in [*stores[1:], *relays]:
            start_node(node)
        ready_s = measure_wait("a store node is ready", lambda: send_request(cluster, "GET", "/readyz")[0] == 200)
        policy = {"rules": [*WEB_POLICY["rules"], create_rule("ssh", "ingress", "tcp", destination_ports="22")]}
        change_s = measure_wait(
            "a change", lambda: send_request(cluster, "PUT", "/v1/policies/t.web", policy)[0] == 200
        )
        print(f"ready after {ready_s:.2f} s; a change on every host enforced {change_s:.3f} s later")
        probe_hosts(10)
        dropped_s, sessions, lapses = (new - old for old, new in zip(counters_before, read_counters(), strict=True))
        print(f"{verdicts[True, True]} of {verdicts.total()} probes forwarded; {dropped_s:.3f} VM-seconds dropped;")
        print(f"{sessions} new sessions; {lapses} lapsed leases")

        kill_nodes([*stores, *witnesses[1:]])
        closed = (False, False)
        stop_s = measure_wait("no gate", lambda: all(send_probe(cluster, hosts[vm], vm) == closed for vm in hosts))
        print(f"without any store or witness, the last host stopped after {stop_s:.2f} s")
