#!/usr/bin/env python3
"""Measures kernel ports with and without the flow cache, beside a bare bridge and nftables with conntrack. Needs root.

The filters alternate within each case. The path is VM, filter, bridge, peer. A figure is the median of the repeats,
followed by their range. `cores` is all the busy time of this process's CPUs, with the load generator and the kernel.
Use at least 6 CPUs, and 16 for the case `host`.
"""

import argparse
import http.client
import json
import os
import socket
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import count
from pathlib import Path

from testbed.classbench import convert_to_box, format_indexed_rule_set, load_rules
from testbed.cluster import API_PORT, STORE_IP, Cluster, Host, add_binary_option, create_rule
from testbed.descriptor_store import DescriptorStore
from testbed.filters import translate_rules
from testbed.loaded_hosts import FLOOD_PORT, FLOW_COUNT, QUEUE_COUNT, TCP_PORTS, LoadedHost, LoadGenerator, Writer
from testbed.namespaces import check_condition, open_testbed, wait_until
from testbed.traffic import RepeatingTask

CPUS = sorted(os.sched_getaffinity(0))
VM_COUNT, RULE_COUNT, PACED_RATE = 20, 20_000, 100_000
TCP_RULE = create_rule("tcp", "ingress", "tcp", destination_ports=f"{TCP_PORTS[0]}-{TCP_PORTS[-1]}", priority=2**32 - 1)
RULES = [create_rule("flood", "egress", "udp", destination_ports=str(FLOOD_PORT)), TCP_RULE]
NFTABLES_RULE_SET = f"""table inet firewall {{
    chain forward {{
        type filter hook forward priority 0; policy drop;
        ct state established,related accept
        udp dport {FLOOD_PORT} accept
        tcp dport {TCP_RULE["destination_ports"]} accept
    }}
}}
"""
Figures = dict[str, float]


def read_idle_seconds() -> float:
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    return sum(int(rows[f"cpu{cpu}"][4]) + int(rows[f"cpu{cpu}"][5]) for cpu in CPUS) / os.sysconf("SC_CLK_TCK")


def call_agent(host: Host, method: str, path: str, body: object = None) -> float:
    """Returns the time of the response."""
    connection = http.client.HTTPConnection("agent")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect(str(host.agent_socket))
    connection.request(method, f"/v1/{path}", body and json.dumps(body), {"Content-Type": "application/json"})  # type: ignore[arg-type]
    status, response_time = connection.getresponse().status, time.monotonic()
    connection.close()
    check_condition(status == 200, f"{method} {path} returned {status}")
    return response_time


def restart_agent(store: DescriptorStore) -> None:
    """The next agent starts 1 s after the kill, or once the first has exited."""
    start = time.monotonic()
    store.host.kill_agent()
    time.sleep(max(0.0, start + 1 - time.monotonic()))
    store.start_agent()


class Benchmark:
    def __init__(self, cluster: Cluster, rule_file: Path, duration_s: float) -> None:
        self.cluster, self.duration_s, self.change_numbers = cluster, duration_s, count()
        self.generator = LoadGenerator(cluster.testbed.directory, VM_COUNT)
        self.many_rules = load_rules(cluster.binary, rule_file, RULE_COUNT - len(RULES), cluster.testbed.directory)
        self.hosts, self.stores = dict[str, LoadedHost](), dict[str, DescriptorStore]()
        self.migration_target = cluster.add_host()

    def get_host(self, label: str) -> LoadedHost:
        """A label is `bridge`, `nftables`, `off`, `cache`, or `redirect` for the cache's path without any filter.

        With `-20k` the host has 20,000 rules, which nftables has in interval sets. `list-20k` is nftables without sets.
        """
        if label in self.hosts:
            return self.hosts[label]
        kind, has_many_rules = label.removesuffix("-20k"), label.endswith("-20k")
        agent, rule_set = None, NFTABLES_RULE_SET if kind == "nftables" else None
        if kind in ("off", "cache"):
            settings = [f"EPOCHWALL_FLOW_CACHE={'off' if kind == 'off' else 'auto'}", "EPOCHWALL_WORKERS=2"]
            agent = self.cluster.add_host("env", *settings, f"EPOCHWALL_WORKER_CPUS={CPUS[-1]},{CPUS[-2]}")
            self.stores[label] = DescriptorStore(agent)
            agent.kill_agent()
            self.stores[label].start_agent()
            wait_until(lambda: self.stores[label].host.try_local_command("port", "list").returncode == 0, "it restarts")
            self.cluster.call_api("PUT", f"policies/{label}", {"rules": RULES + self.many_rules * has_many_rules})
        elif kind == "list":
            rule_set = translate_rules([*self.many_rules, TCP_RULE])
        elif has_many_rules:
            rule_set = format_indexed_rule_set([convert_to_box(rule) for rule in [*self.many_rules, TCP_RULE]])
        host = self.hosts[label] = LoadedHost(self.cluster, label, agent, rule_set)
        stacks = (
            [True]
            if has_many_rules and not agent
            else [False] * VM_COUNT + [True] * (1 if has_many_rules else VM_COUNT)
        )
        for has_stack in stacks:
            host.add_vm(has_stack, label)
        for port in agent.run_local_command("port", "list") if agent else []:
            check_condition(port["flow_cache"]["is_used"] == (kind == "cache"), f"{label}: {port['flow_cache']}")
        return host

    def connect_rule_changer(self, host: LoadedHost, cleanup: ExitStack) -> Callable[[], float]:
        """Returns a function that adds or removes a denial which matches no flow, and returns the time that took."""
        connection = http.client.HTTPConnection(STORE_IP, API_PORT)
        connection.sock = cleanup.enter_context(self.cluster.connect_api())
        connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        token = self.cluster.token_file.read_text().strip()
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}

        def change_rule() -> float:
            number = next(self.change_numbers)
            rule = create_rule(f"changing-{number}", "egress", "udp", "deny", destination=f"198.51.100.{number % 256}")
            body = {"add": [rule], "remove": [rule["id"] for rule in previous_rules]}
            previous_rules[:] = [rule]
            start = time.monotonic()
            connection.request("PATCH", f"/v1/policies/{host.label}", json.dumps(body).encode(), headers)
            response = connection.getresponse()
            check_condition(b"enforced" in response.read(), f"a rule change returned {response.status}")
            return time.monotonic() - start

        previous_rules = RULES[:0]
        return change_rule

    def measure_flood(self, writers: list[Writer], host: LoadedHost) -> Figures:
        with self.generator.start_flood(host, self.duration_s + 1.2, 0, writers):
            time.sleep(1)
            start, idle_s, frame_count = time.monotonic(), read_idle_seconds(), host.count_delivered_frames()
            time.sleep(self.duration_s)
            elapsed_s, idle_s = time.monotonic() - start, read_idle_seconds() - idle_s
            rate, core_count = (host.count_delivered_frames() - frame_count) / elapsed_s, len(CPUS) - idle_s / elapsed_s
        return {"kpps": rate / 1e3, "cores": core_count, "kpps/core": rate / 1e3 / core_count}

    def measure_host(self, host: LoadedHost) -> Figures:
        cpus = CPUS[: min(len(CPUS) - 2, VM_COUNT // 2)]
        writers = [
            (cpu, [(vm, 0, range(1024)) for vm in range(index, VM_COUNT, len(cpus))]) for index, cpu in enumerate(cpus)
        ]
        with ExitStack() as cleanup:
            if host.agent is None:
                return self.measure_flood(writers, host)
            change_rule = self.connect_rule_changer(host, cleanup)
            task = RepeatingTask(lambda: time.sleep(max(0.0, 0.01 - change_rule())), 0, cleanup)
            figures = self.measure_flood(writers, host) | {"changes/s": task.call_count / (self.duration_s + 1.2)}
            task.wait_for_progress("the rules change")
            task.is_stopping.set()
            task.thread.join()
            return figures

    def measure_tcp(self, mode: str, guest_indexes: list[int], host: LoadedHost) -> Figures:
        tasks = [(CPUS[index % 2], CPUS[2 + index % 2], guest) for index, guest in enumerate(guest_indexes)]
        result = self.generator.run_tcp(host, mode, self.duration_s, tasks)
        return {
            "stream": {"Gbit/s": result["rate"] * 8e-9},
            "request": {"median us": result["median_ns"] / 1e3},
            "connect": {"k/s": result["rate"] / 1e3},
        }[mode]

    def start_paced_flood(self, host: LoadedHost, cleanup: ExitStack) -> None:
        process = self.generator.start_flood(host, 60, PACED_RATE, [(CPUS[0], [(0, 0, range(FLOW_COUNT))])])
        cleanup.callback(process.wait)
        cleanup.callback(process.kill)
        time.sleep(2 * FLOW_COUNT / PACED_RATE)

    def measure_change(self, host: LoadedHost) -> Figures:
        with ExitStack() as cleanup:
            self.start_paced_flood(host, cleanup)
            change_rule = self.connect_rule_changer(host, cleanup)
            return {"median ms": statistics.median(change_rule() for _ in range(200)) * 1e3}

    def migrate_vm(self, vm_id: str, source: Host, target: Host) -> float:
        """Returns the time from the request to release the source's gate until the target's is open."""
        epoch = self.cluster.call_api("POST", f"vms/{vm_id}/migration", {"target": target.id})["epoch"]
        with ThreadPoolExecutor() as executor:
            opening = executor.submit(call_agent, target, "GET", f"vms/{vm_id}/open?epoch={epoch}")
            time.sleep(0.35)
            start = time.monotonic()
            call_agent(source, "POST", f"vms/{vm_id}/release", {"epoch": epoch})
            pause_s = opening.result() - start
        self.cluster.call_api("POST", f"vms/{vm_id}/migration/cutover", {"epoch": epoch})
        return pause_s

    def measure_migration(self, host: LoadedHost) -> Figures:
        assert host.agent is not None
        pauses_s = []
        for _ in range(5):
            with ExitStack() as cleanup:
                self.start_paced_flood(host, cleanup)
                pauses_s.append(self.migrate_vm(host.get_vm_id(0), host.agent, self.migration_target))
            self.migrate_vm(host.get_vm_id(0), self.migration_target, host.agent)
        return {"median ms": statistics.median(pauses_s) * 1e3}

    def measure_crash(self, host: LoadedHost) -> Figures:
        agent = host.agent
        assert agent is not None
        with ExitStack() as cleanup, ThreadPoolExecutor() as executor:
            self.start_paced_flood(host, cleanup)
            start = last_delivery = time.monotonic()
            executor.submit(restart_agent, self.stores[host.label])
            longest_gap_s, frame_count = 0.0, 0
            while (now := time.monotonic()) < start + 4 or now > last_delivery + 0.1:
                check_condition(now < start + 30, "the flows have not returned")
                previous_count, frame_count = frame_count, host.count_delivered_frames()
                if frame_count > previous_count:
                    longest_gap_s, last_delivery = max(longest_gap_s, now - last_delivery), now
                time.sleep(0.0002)
        wait_until(lambda: agent.try_local_command("port", "list").returncode == 0, "the agent has started")
        return {"gap ms": longest_gap_s * 1e3}

    def list_cases(self) -> dict[str, tuple[Callable[[LoadedHost], Figures], list[str]]]:
        labels, agents = ["bridge", "nftables", "off", "cache"], ["off", "cache"]
        queues = [(CPUS[queue], [(0, queue, range(1024 * queue, 1024 * queue + 1024))]) for queue in range(QUEUE_COUNT)]
        return {
            "1-queue": (partial(self.measure_flood, queues[:1]), [*labels, "redirect"]),
            "4-queues": (partial(self.measure_flood, queues), labels),
            "32768-flows": (partial(self.measure_flood, [(CPUS[0], [(1, 0, range(FLOW_COUNT))])]), labels),
            "host": (self.measure_host, ["bridge", "nftables", "off-20k", "cache-20k"]),
            "1-stream": (partial(self.measure_tcp, "stream", [0]), labels),
            "8-streams": (partial(self.measure_tcp, "stream", [0] * 8), labels),
            "20-streams": (partial(self.measure_tcp, "stream", list(range(VM_COUNT))), labels),
            "request": (partial(self.measure_tcp, "request", [0]), labels),
            "connections": (
                partial(self.measure_tcp, "connect", [0] * 16),
                [*labels, "nftables-20k", "list-20k", "cache-20k"],
            ),
            "change": (self.measure_change, agents),
            "migration": (self.measure_migration, agents),
            "crash": (self.measure_crash, ["cache", "cache-20k"]),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--rules", type=Path, required=True, help="a ClassBench filter file of 20,000 rules or more")
    parser.add_argument("--cases", nargs="+", help="the default is all")
    parser.add_argument("--filters", nargs="+", help="such as bridge, nftables, off and cache; the default is all")
    parser.add_argument("--duration", type=float, default=2, help="in seconds")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    if len(CPUS) < 6:
        parser.error(f"6 CPUs are needed, and this process may use {len(CPUS)}")
    with open_testbed() as testbed:
        benchmark = Benchmark(Cluster(testbed, arguments.binary), arguments.rules, arguments.duration)
        cases = benchmark.list_cases()
        for name in arguments.cases or cases:
            check_condition(name in cases, f"there is no case {name}; the cases are {', '.join(cases)}")
            measure, labels = cases[name]
            hosts = [benchmark.get_host(label) for label in labels if label in (arguments.filters or labels)]
            results = defaultdict[str, defaultdict[str, list[float]]](lambda: defaultdict(list))
            for host in hosts * arguments.repeats:
                for unit, value in measure(host).items():
                    results[unit][host.label].append(value)
            for unit, runs in results.items():
                cells = [f"{label} {statistics.median(v):.4g} ({min(v):.4g}-{max(v):.4g})" for label, v in runs.items()]
                print(f"{name}, {unit}:", "; ".join(cells), flush=True)


if __name__ == "__main__":
    main()
