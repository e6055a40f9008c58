#!/usr/bin/env python3
"""Measures 64-byte frames through one worker between two vhost-user front ends, while the rules change. Needs root.

A DPDK generator replays a trace into the uplink, and testpmd counts what reaches the guest's side. The same run
measures a testpmd in the agent's place, which filters nothing, and nftables on a bridge of veth pairs. Each gets one
core. Needs Debian's dpdk, dpdk-dev and nftables.
"""

import argparse
import http.client
import json
import os
import random
import socket
import statistics
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from itertools import count, cycle
from pathlib import Path

from benchmark_ports import discard_on_arrival, measure_packet_rate, steer_packets
from testbed.classbench import convert_to_box, format_indexed_rule_set, generate_frames, load_rules
from testbed.cluster import API_PORT, STORE_IP, Cluster, Rule, add_binary_option
from testbed.dpdk import Generator, Testpmd, build_generator
from testbed.filters import VM_ID, VM_MAC, create_bridge_link
from testbed.generator import FrameGenerator
from testbed.namespaces import Testbed, check_condition, open_testbed, wait_until
from testbed.traffic import RepeatingTask

FRAME_LENGTH = 64
# In packets/s. The generator skips the frames that are due during its own stalls, so it aims a little above 2M.
PACED_RATE, UNLIMITED_RATE = 2.02e6, 1e9
# QEMU's limit.
GUEST_QUEUE_SIZE = 1024
PATCH_INTERVAL_S, REPLACEMENT_INTERVAL_S = 0.001, 1


@dataclass(frozen=True)
class FrameCounts:
    offered: int
    # The others found the uplink's ring full, because the back end was late.
    sent: int
    delivered: int


def list_pinned_threads(process_id: int) -> Iterator[Path]:
    for task in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(ProcessLookupError):
            if len(os.sched_getaffinity(int(task.name))) == 1:
                yield task


@dataclass(frozen=True)
class FrontEnds:
    generator: Generator
    sink: Testpmd
    back_end_process_id: int

    def read_cpu_waits_ms(self) -> list[float]:
        """Returns how long the pinned threads of the back end and of the sink have been runnable without a CPU."""
        return [
            sum(int((task / "schedstat").read_text().split()[1]) / 1e6 for task in list_pinned_threads(process_id))
            for process_id in (self.back_end_process_id, self.sink.process.pid)
        ]

    def count_frames(
        self, packets_per_s: float, duration_s: float, disturb: Callable[[], object] = lambda: None
    ) -> FrameCounts:
        self.sink.start_forwarding()
        self.generator.start_sending(packets_per_s, duration_s)
        disturb()
        offered_count, sent_count = self.generator.wait_for_counts()
        time.sleep(0.1)
        counts = FrameCounts(offered_count, sent_count, self.sink.stop_forwarding())
        check_condition(counts.delivered <= counts.sent, f"frames were duplicated or late: {counts}")
        return counts


def create_trace(rules: list[Rule], flow_count: int) -> list[bytes]:
    """Every flow occurs once, and as many frames again follow Zipf's law."""
    generator, flows = random.Random(2), generate_frames([convert_to_box(rule) for rule in rules], flow_count)
    trace = flows + generator.choices(flows, [1 / rank for rank in range(1, flow_count + 1)], k=flow_count)
    generator.shuffle(trace)
    return [frame.ljust(FRAME_LENGTH, b"\0") for frame in trace]


def create_writer(cluster: Cluster, cleanup: ExitStack) -> Callable[[str, str], None]:
    """Returns a function that writes the VM's policy on one connection, and returns once that is enforced."""
    connection = http.client.HTTPConnection(STORE_IP, API_PORT)
    connection.sock = cleanup.enter_context(cluster.connect_api())
    connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    headers = {"Authorization": f"Bearer {cluster.token_file.read_text().strip()}", "Content-Type": "application/json"}

    def write_policy(method: str, body: str) -> None:
        connection.request(method, f"/v1/policies/{VM_ID}", body, headers)
        response = connection.getresponse()
        content = response.read()
        check_condition(response.status == 200, f"{method} returned {response.status}: {content!r}")

    return write_policy


class Benchmark:
    def __init__(self, testbed: Testbed, arguments: argparse.Namespace) -> None:
        self.testbed, self.duration_s = testbed, arguments.duration
        self.sender_core, self.filter_core, self.receiver_core = arguments.cores
        self.sockets = testbed.directory / "uplink.sock", testbed.directory / "guest.sock"
        self.generator_executable = build_generator(testbed.directory)
        self.rules = load_rules(arguments.binary, arguments.rules, arguments.rule_count, testbed.directory)
        self.trace, self.trace_file = create_trace(self.rules, arguments.flows), testbed.directory / "trace"
        self.trace_file.write_bytes(b"".join(self.trace))
        self.cluster = Cluster(testbed, arguments.binary)
        self.host = self.cluster.add_host("env", f"EPOCHWALL_WORKER_CPUS={self.filter_core}")
        self.cluster.create_vm(VM_ID, self.host, self.rules, VM_MAC, ["0.0.0.0/0"])
        self.results = defaultdict[str, list[float]](list)

    def start_front_ends(self, cleanup: ExitStack, uplink_queue_size: int) -> tuple[Generator, Testpmd]:
        """They become ready once a back end has connected."""
        devices = []
        for path, size in zip(self.sockets, (uplink_queue_size, GUEST_QUEUE_SIZE), strict=True):
            path.unlink(missing_ok=True)
            devices.append(f"net_virtio_user0,path={path},server=1,queue_size={size}")
        generator = Generator(
            self.generator_executable, cleanup, self.sender_core, devices[0], self.trace_file, uplink_queue_size
        )
        options = ("--forward-mode=rxonly", f"--rxd={GUEST_QUEUE_SIZE}")
        sink = Testpmd(self.testbed.directory / "sink.log", cleanup, self.receiver_core, devices[1:], *options)
        wait_until(lambda: all(path.exists() for path in self.sockets), "the front ends listen")
        return generator, sink

    def attach_agent(self, cleanup: ExitStack) -> int:
        """Returns the process id, as `attach_testpmd` does."""
        uplink, guest = self.sockets
        self.host.run_local_command("port", "attach", VM_ID, "--vhost-user", guest, "--uplink-vhost-user", uplink)
        cleanup.callback(self.host.run_local_command, "port", "detach", VM_ID)
        return self.read_agent_process_id()

    def attach_testpmd(self, cleanup: ExitStack) -> int:
        devices = [f"net_vhost{index},iface={path},client=1" for index, path in enumerate(self.sockets)]
        back_end = Testpmd(self.testbed.directory / "back-end.log", cleanup, self.filter_core, devices)
        back_end.start_forwarding()
        return back_end.process.pid

    @contextmanager
    def connect_back_end(self, attach_back_end: Callable[[ExitStack], int], queue_size: int) -> Iterator[FrontEnds]:
        with ExitStack() as cleanup:
            front_ends = FrontEnds(*self.start_front_ends(cleanup, queue_size), attach_back_end(cleanup))
            wait_until(lambda: front_ends.count_frames(PACED_RATE, 0.3).delivered > 0, "the back end forwards")
            yield front_ends

    @contextmanager
    def change_rules(self) -> Iterator[None]:
        """Alternately adds and removes a copy of a rule, and replaces every rule after each second of that."""
        with ExitStack() as cleanup:
            write_policy, numbers, generator = create_writer(self.cluster, cleanup), count(), random.Random(3)
            replacements = cycle(
                [
                    json.dumps({"rules": [{**rule, "priority": int(rule["priority"]) + shift} for rule in self.rules]})
                    for shift in (1, 0)
                ]
            )
            started_at = replaced_at = time.monotonic()

            def write_change() -> None:
                nonlocal replaced_at
                if next(numbers) % 2 == 0:
                    write_policy("PATCH", json.dumps({"add": [{**generator.choice(self.rules), "id": "copy"}]}))
                elif time.monotonic() - replaced_at > REPLACEMENT_INTERVAL_S:
                    write_policy("PUT", next(replacements))
                    replaced_at = time.monotonic()
                else:
                    write_policy("PATCH", json.dumps({"remove": ["copy"]}))

            task = RepeatingTask(write_change, PATCH_INTERVAL_S, cleanup)
            yield
            task.wait_for_progress("the rules change")
            task.is_stopping.set()
            task.thread.join()
            self.results["Epochwall: enforced changes/s"].append(task.call_count / (time.monotonic() - started_at))
            write_policy("PUT", json.dumps({"rules": self.rules}))

    def measure_rates(self, name: str, front_ends: FrontEnds) -> None:
        overloaded = front_ends.count_frames(UNLIMITED_RATE, self.duration_s)
        waits_before_ms = front_ends.read_cpu_waits_ms()
        paced = front_ends.count_frames(PACED_RATE, self.duration_s)
        waits_ms = [
            after - before for before, after in zip(waits_before_ms, front_ends.read_cpu_waits_ms(), strict=True)
        ]
        for figure, value in (
            ("overloaded, offered Mpps", overloaded.offered / self.duration_s / 1e6),
            ("overloaded, delivered Mpps", overloaded.delivered / self.duration_s / 1e6),
            ("paced, offered Mpps", paced.offered / self.duration_s / 1e6),
            ("paced, loss in %", 100 * (1 - paced.delivered / paced.offered)),
            ("paced, loss in % at the uplink's ring", 100 * (1 - paced.sent / paced.offered)),
            ("paced, back end's wait for its CPU in ms", waits_ms[0]),
            ("paced, sink's wait for its CPU in ms", waits_ms[1]),
        ):
            self.results[f"{name}: {figure}"].append(value)

    def measure_back_ends(self, queue_size: int) -> None:
        with self.connect_back_end(self.attach_agent, queue_size) as front_ends, self.change_rules():
            self.measure_rates(f"Epochwall, ring {queue_size}", front_ends)
        with self.connect_back_end(self.attach_testpmd, queue_size) as front_ends:
            self.measure_rates(f"testpmd, ring {queue_size}", front_ends)

    def read_agent_process_id(self) -> int:
        return int(self.host.run_local_command("local", "status")["process_id"])

    def read_agent_cpu_time_s(self) -> float:
        tasks = Path(f"/proc/{self.read_agent_process_id()}/task")
        return sum(int(path.read_text().split()[0]) for path in tasks.glob("*/schedstat")) / 1e9

    def measure_agent_alone(self, queue_size: int, repeat_count: int) -> None:
        """Also checks the verdicts: the rules permit every frame, and without them none passes."""
        counters = self.host.run_local_command("local", "counters", VM_ID)
        check_condition(counters["ingress"]["dropped"] == {}, f"permitted frames were dropped: {counters['ingress']}")
        with self.connect_back_end(self.attach_agent, queue_size) as front_ends:
            cpu_time_s = self.read_agent_cpu_time_s()
            time.sleep(1)
            self.results["Epochwall: idle agent, % of a core"].append(100 * (self.read_agent_cpu_time_s() - cpu_time_s))
            for _ in range(repeat_count):
                counts = front_ends.count_frames(PACED_RATE, 2, lambda: self.host.run_local_command("local", "restart"))
                self.results["Epochwall: paced, frames lost in a takeover"].append(counts.offered - counts.delivered)
            self.cluster.call_api("PUT", f"policies/{VM_ID}", {"rules": []})
            check_condition(front_ends.count_frames(PACED_RATE, 0.3).delivered == 0, "frames passed without a rule")

    def measure_nftables(self, repeat_count: int) -> None:
        """The rules do not change. No flow is answered, so each frame is looked up in their interval sets."""
        link = create_bridge_link(self.testbed, "sets", format_indexed_rule_set(list(map(convert_to_box, self.rules))))
        steer_packets(link.host, "uplink", self.filter_core)
        discard_on_arrival(link.vm)
        os.sched_setaffinity(0, {self.sender_core})
        for name in ("nftables, interval sets", "nftables, connection tracking alone"):
            for _ in range(repeat_count):
                self.results[f"{name}: Mpps"].append(measure_packet_rate(link, FrameGenerator(self.trace)) / 1e6)
            # This is the cost of a frame of an established connection.
            link.host.run_command("nft", "insert rule inet firewall forward ct state new accept")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_binary_option(parser)
    parser.add_argument("--rules", type=Path, required=True, help="a ClassBench filter file")
    parser.add_argument("--rule-count", type=int, default=20_000)
    parser.add_argument("--flows", type=int, default=32_768)
    parser.add_argument("--queue-sizes", type=int, nargs="+", default=[1024, 4096], help="of the uplink's ring")
    parser.add_argument("--cores", type=int, nargs=3, default=[1, 2, 3], metavar=("SENDER", "FILTER", "RECEIVER"))
    parser.add_argument("--duration", type=float, default=10, help="seconds per measurement, at most 100")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(arguments.cores))
    with open_testbed() as testbed:
        benchmark = Benchmark(testbed, arguments)
        for queue_size in arguments.queue_sizes * arguments.repeats:
            benchmark.measure_back_ends(queue_size)
        benchmark.measure_agent_alone(max(arguments.queue_sizes), arguments.repeats)
        benchmark.measure_nftables(arguments.repeats)
        for name, values in sorted(benchmark.results.items()):
            samples = f" ({', '.join(f'{value:.4g}' for value in values)})" if len(values) > 1 else ""
            print(f"{name:66} {statistics.median(values):.4g}{samples}")


if __name__ == "__main__":
    main()
