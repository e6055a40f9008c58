"""Loads a development cluster through its leader, and measures latencies, memory and drops."""

import asyncio
import collections
import contextlib
import itertools
import json
import multiprocessing
import random
import socket
import struct
import sys
import threading
import time
from pathlib import Path

from driver.addresses import VM_ADDRESS
from driver.api import RetryPolicy, encode_json
from driver.dev_cluster import DevCluster
from driver.frames import INGRESS, build_tcp_frame
from driver.probes import build_probe_request, get_verdict_name
from driver.rules import BASE_RULE, HTTPS_PORT, build_rule
from driver.waiting import read_clock

HTTPS_SYN = build_tcp_frame("10.1.1.1", VM_ADDRESS, 40000, HTTPS_PORT, acknowledgement=1001)
OVERLOAD_RETRIES = RetryPolicy((429,), attempt_limit=240, interval=0.5, timeout=60)
OUTAGE_RETRIES = RetryPolicy((429, 503), attempt_limit=240, interval=0.25, accepted_statuses=(200, 202), timeout=120)


class Latencies:
    def __init__(self):
        self.samples, self.statuses = [], collections.Counter()

    def record_sample(self, start_time, status):
        self.samples.append((start_time, (read_clock() - start_time) * 1000))
        self.statuses[status] += 1

    def get_percentile(self, percent):
        values = sorted(value for _, value in self.samples)
        return values[min(len(values) - 1, int(len(values) * percent / 100))] if values else float("nan")

    def __str__(self):
        figures = " / ".join(f"{self.get_percentile(percent):.1f}" for percent in (50, 99, 100))
        return f"p50/p99/max {figures} ms, statuses {dict(self.statuses)}"


class LoadCluster(DevCluster):
    """Sends every request to the first leader."""

    default_headers = {}

    def __init__(self, *arguments, retry_policy=OVERLOAD_RETRIES, **options):
        super().__init__(*arguments, **options)
        self.retry_policy, self.leader, self.idle_connections = retry_policy, None, []

    def load_description(self):
        super().load_description()
        self.leader = str(self.call_api("GET", "/v1/cluster")["leader"])
        self.address = self.get_api_address(self.leader)

    def get_default_store(self):
        return self.leader or super().get_default_store()

    def send_request(self, method, path, body=None, *arguments, **options):
        return super().send_request(method, path, encode_json(body), *arguments, **options)

    def time_request(self, method, path, body=None, token=None, timeout=60):
        """Returns (status, seconds, bytes). The seconds exclude the encoding of `body`."""
        body, start_time = encode_json(body), read_clock()
        status, reply = self.send_bytes(method, path, body, timeout=timeout, token=token)
        return status, round(read_clock() - start_time, 3), reply

    def create_tenant_token(self, tenant):
        return self.create_token(tenant, "tenant", tenant)

    def create_vms(self, tenant, hosts_by_vm, policies):
        vms = [{"id": vm, "tenant": tenant, "policies": policies, "host": host} for vm, host in hosts_by_vm.items()]
        self.call_api("POST", "/v1/bulk", {"policies": [], "vms": vms})

    def create_tenant(self, tenant, hosts, rules=(BASE_RULE,)):
        """Creates the policy `tenant.main` and the VMs `tenant-N`, one on each of `hosts`. Returns the tenant's token."""
        token = self.create_tenant_token(tenant)
        self.call_api("PUT", f"/v1/policies/{tenant}.main", {"rules": list(rules)}, token=token)
        self.create_vms(tenant, {f"{tenant}-{index}": host for index, host in enumerate(hosts)}, [f"{tenant}.main"])
        return token

    def get_memory_mib(self, node_id, field="VmRSS"):
        lines = Path(f"/proc/{self.nodes[node_id]['pid']}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024

    def count_log_matches(self, text, role):
        return sum(self.read_log(node_id).count(text) for node_id in self.list_nodes(role))

    async def send_async(self, method, path, body=None, token=None, headers=""):
        """Returns (status, body) over a pooled connection. Status 0 is a transport error."""
        body = encode_json(body) or b""
        try:
            while self.idle_connections and self.idle_connections[-1][0].at_eof():
                self.idle_connections.pop()[1].close()
            reader, writer = (
                self.idle_connections.pop()
                if self.idle_connections
                else await asyncio.open_connection(*self.address, ssl=self.tls_context, limit=1 << 20)
            )
            writer.write(
                f"{method} {path} HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {token or self.token}\r\n"
                f"{headers}Content-Length: {len(body)}\r\n\r\n".encode()
                + body
            )
            head = (await reader.readuntil(b"\r\n\r\n")).lower()
            reply = await reader.readexactly(int(head.split(b"content-length: ")[1].split(b"\r")[0]))
        except (OSError, asyncio.IncompleteReadError, IndexError) as error:
            return 0, repr(error).encode()
        status = int(head[9:12])
        if status < 300:
            self.idle_connections.append((reader, writer))
        else:
            writer.close()
        return status, reply

    def run_async(self, *coroutines):
        async def gather_results():
            self.idle_connections = []
            try:
                return await asyncio.gather(*coroutines)
            finally:
                for _, writer in self.idle_connections:
                    writer.transport.abort()

        return asyncio.run(gather_results())

    async def measure_requests(self, build_request, rate, duration):
        """Sends `build_request(index)` open-loop at a mean of `rate` per second. Latency counts from the send time."""
        latencies, tasks, start_time = Latencies(), [], read_clock()

        async def send_one(index):
            request = build_request(index)
            send_time = read_clock()
            latencies.record_sample(send_time, (await self.send_async(*request))[0])

        for index in range(int(rate * duration)):
            await asyncio.sleep(max(0, start_time + (index + random.random()) / rate - read_clock()))
            tasks.append(asyncio.create_task(send_one(index)))
        await asyncio.gather(*tasks)
        return latencies

    def measure_changes(self, tenant, token, duration, rate=25):
        """Changes one rule of `tenant.main` in each request."""
        offset = random.randrange(30000)

        def build_request(index):
            rules = [
                BASE_RULE,
                build_rule("changing", 1024 + (offset + index) % 60000, "allow-stateless", protocol="tcp"),
            ]
            return "PUT", f"/v1/policies/{tenant}.main", {"rules": rules}, token

        return self.measure_requests(build_request, rate, duration)

    async def measure_traffic(self, host, vm, duration, rate=100):
        """Sends permitted packets to `vm`. Returns the number of each verdict."""
        verdicts, start_time = collections.Counter(), read_clock()
        request = build_probe_request(0, vm, INGRESS, HTTPS_SYN)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.setblocking(False)
            for index in range(int(rate * duration) + 5):
                if index < int(rate * duration):
                    probe_socket.sendto(request, self.get_probe_address(host))
                await asyncio.sleep(max(0, start_time + (index + 1) / rate - read_clock()))
                with contextlib.suppress(BlockingIOError):
                    while True:
                        verdict = probe_socket.recv(64)[8]
                        verdicts[get_verdict_name(verdict)] += 1
        return dict(verdicts)

    async def measure_migrations(self, vm, hosts, duration, interval=0.25):
        """Moves `vm`, which starts and ends on hosts[0], between two hosts. Times staging plus cutover."""
        latencies, deadline = Latencies(), read_clock() + duration
        for target in itertools.cycle(reversed(hosts)):
            if read_clock() > deadline and target == hosts[1]:
                return latencies
            start_time = read_clock()
            status, reply = await self.send_async("POST", f"/v1/vms/{vm}/migration", {"target": target})
            if status == 200:
                body = {"epoch": json.loads(reply)["epoch"]}
                status, _ = await self.send_async("POST", f"/v1/vms/{vm}/migration/cutover", body)
            latencies.record_sample(start_time, status)
            await asyncio.sleep(interval)

    def send_syn(self, host, vm, timeout=0.5):
        """Returns the name of the verdict on a packet that BASE_RULE permits, or None without a reply."""
        return get_verdict_name(self.send_frame(host, vm, HTTPS_SYN, timeout=timeout)[0])


class TrafficMonitor:
    """Probes each (host, VM) of `targets` with a permitted packet every `interval` seconds, in a thread."""

    def __init__(self, cluster, targets, interval=0.05):
        self.cluster, self.targets, self.interval = cluster, targets, interval
        self.verdicts, self.dropped_seconds, self.is_stopping = collections.Counter(), collections.Counter(), False
        self.thread = threading.Thread(target=self.send_probes, daemon=True)

    def send_probes(self):
        previous_time = read_clock()
        while not self.is_stopping:
            verdicts = [(target, self.cluster.send_syn(*target)) for target in self.targets]
            time.sleep(self.interval)
            now = read_clock()
            for target, verdict in verdicts:
                self.verdicts[verdict] += 1
                self.dropped_seconds[target] += 0 if verdict in ("forwarded", None) else now - previous_time
            previous_time = now

    def get_longest_outage(self):
        """Returns the most seconds for which one target answered with a drop."""
        return round(max(self.dropped_seconds.values(), default=0), 1)

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.is_stopping = True
        self.thread.join()

    def __str__(self):
        return f"dropped for {self.get_longest_outage()} s, verdicts {dict(self.verdicts)}"


@contextlib.contextmanager
def run_in_background(function, label="stressor"):
    """Runs `function`, which must be bounded in time, in a child process, and prints its result."""
    process = multiprocessing.get_context("fork").Process(target=lambda: print(f"  {label}: {function()}", flush=True))
    sys.stdout.flush()
    process.start()
    try:
        yield
    finally:
        process.join(90)
        if process.is_alive():
            process.kill()


def open_connections(cluster, host, vm, connection_count):
    """Sends one IPv6 SYN for each of `connection_count` connections, in windows that fit the probe socket's buffer."""
    frame = build_tcp_frame("2001:db8:0:1::1", "2001:db8::5", 40000, HTTPS_PORT, acknowledgement=1001)
    request = bytearray(build_probe_request(0, vm, INGRESS, frame))
    # The last 4 bytes of the source address. The product does not verify the checksum.
    offset, pack_index = 10 + len(vm) + 14 + 8 + 12, struct.Struct("!I").pack_into
    with (
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as data_socket,
        socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as window_socket,
    ):
        for probe_socket in (data_socket, window_socket):
            probe_socket.connect(cluster.get_probe_address(host))
        window_socket.settimeout(10)
        for index in range(connection_count):
            pack_index(request, offset, index + 1)
            if index % 128 == 127:
                window_socket.send(request)
                window_socket.recv(64)
            else:
                data_socket.send(request)


def count_connections(cluster, vm):
    return cluster.call_api("GET", f"/v1/vms/{vm}/drops")["connections"]
