"""Shared driver for the stress scripts. Starts loopback clusters from $EPOCHWALL_BINARY."""

import asyncio
import collections
import contextlib
import http.client
import itertools
import json
import multiprocessing
import os
import random
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

BINARY = os.environ.get("EPOCHWALL_BINARY") or sys.exit("EPOCHWALL_BINARY is not set")
ALLOWED_PORT = 443
VERDICT_NAMES = {0: "forwarded", 1: "gate_closed", 2: "lease_expired", 5: "connection_revoked", 6: "table_full"}


def build_rule(rule_id, port, action="allow-stateless", priority=10, **fields):
    return {
        "id": rule_id,
        "priority": priority,
        "direction": "ingress",
        "action": action,
        "protocol": "tcp",
        "destination_ports": str(port),
        **fields,
    }


BASE_RULE = build_rule("base", ALLOWED_PORT, priority=0)


def generate_rules(rule_count, seed, kind="blocklist", id_prefix="r"):
    """`kind` is blocklist (IPv4 /24 and /32), ipv6 (prefixes and a port), or ranges (IPv6 with overlapping port ranges)."""
    generator = random.Random(seed)
    bits = generator.getrandbits

    def format_ipv6_prefix(length):
        value = (0x2001 << 112 | bits(112)) >> (128 - length) << (128 - length)
        return f"{socket.inet_ntop(socket.AF_INET6, value.to_bytes(16, 'big'))}/{length}"

    def format_port_range():
        return "-".join(map(str, sorted((1024 + bits(15), 1024 + bits(15)))))

    rules = []
    for index in range(rule_count):
        rule = build_rule(f"{id_prefix}{index}", 1024 + bits(15), ("deny", "allow")[bits(1)], 1 + bits(20))
        if kind == "blocklist":
            rule["source"] = f"{11 + bits(6)}.{bits(8)}.{bits(8)}." + (f"{bits(8)}/32" if bits(1) else "0/24")
        elif kind == "ipv6":
            rule.update(source=format_ipv6_prefix(generator.choice((48, 64, 128))), destination=format_ipv6_prefix(128))
        else:
            rule.update(
                source=format_ipv6_prefix(16 + bits(3)),
                destination=format_ipv6_prefix(16 + bits(3)),
                source_ports=format_port_range(),
                destination_ports=format_port_range(),
            )
        rules.append(rule)
    return rules


def encode_json(value):
    return value if value is None or isinstance(value, bytes) else json.dumps(value, separators=(",", ":")).encode()


def build_tcp_frame(
    source_port=40000, destination_port=ALLOWED_PORT, source=0x0A010101, destination=0x0A000005, flags=2
):
    header = struct.pack("!BBHHHBBHII", 0x45, 0, 40, 0, 0, 64, 6, 0, source, destination)
    segment = struct.pack("!HHIIBBHI", source_port, destination_port, 1000, 1001, 0x50, flags, 65535, 0)
    return bytes.fromhex("0200000000010200000000020800") + header + segment


class Latencies:
    def __init__(self):
        self.samples, self.statuses = [], collections.Counter()

    def record_sample(self, start_time, status):
        self.samples.append((start_time, (time.monotonic() - start_time) * 1000))
        self.statuses[status] += 1

    def get_percentile(self, percent):
        values = sorted(value for _, value in self.samples)
        return values[min(len(values) - 1, int(len(values) * percent / 100))] if values else float("nan")

    def __str__(self):
        figures = " / ".join(f"{self.get_percentile(percent):.1f}" for percent in (50, 99, 100))
        return f"p50/p99/max {figures} ms, statuses {dict(self.statuses)}"


class Cluster:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.load_description()

    def load_description(self):
        description = json.loads((self.directory / "cluster.json").read_text())
        self.addresses = [(urlsplit(url).hostname, urlsplit(url).port) for url in description["api"]]
        self.token, self.nodes = description["token"], {str(node["id"]): node for node in description["nodes"]}
        self.context = ssl.create_default_context(cafile=description["ca_file"])
        self.address, self.idle_connections = self.addresses[0], []
        self.leader = str(self.call_api("GET", "/v1/cluster")["leader"])
        self.address = self.addresses[int(self.leader.rsplit("-", 1)[1])]

    def send_request(self, method, path, body=None, token=None, timeout=60):
        connection = http.client.HTTPSConnection(*self.address, context=self.context, timeout=timeout)
        with contextlib.closing(connection):
            connection.request(method, path, encode_json(body), {"Authorization": f"Bearer {token or self.token}"})
            response = connection.getresponse()
            return response.status, response.read()

    def call_api(self, method, path, body=None, token=None):
        for _ in range(240):
            status, reply = self.send_request(method, path, body, token)
            if status != 429:
                break
            time.sleep(0.5)
        if status != 200:
            sys.exit(f"{method} {path} returned {status}: {reply[:300]}")
        return json.loads(reply)

    def create_token(self, tenant):
        return self.call_api("POST", "/v1/tokens", {"id": tenant, "role": "tenant", "tenant": tenant})["secret"]

    def create_vms(self, tenant, hosts_by_vm, policies):
        vms = [{"id": vm, "tenant": tenant, "policies": policies, "host": host} for vm, host in hosts_by_vm.items()]
        self.call_api("POST", "/v1/bulk", {"policies": [], "vms": vms})

    def create_tenant(self, tenant, hosts, rules=(BASE_RULE,)):
        """Creates the policy `tenant.main` and the VMs `tenant-N`, one on each of `hosts`. Returns the tenant's token."""
        token = self.create_token(tenant)
        self.call_api("PUT", f"/v1/policies/{tenant}.main", {"rules": list(rules)}, token)
        self.create_vms(tenant, {f"{tenant}-{index}": host for index, host in enumerate(hosts)}, [f"{tenant}.main"])
        return token

    def get_memory_mib(self, node_id, field="VmRSS"):
        lines = Path(f"/proc/{self.nodes[node_id]['pid']}/status").read_text().splitlines()
        return next(int(line.split()[1]) for line in lines if line.startswith(field)) // 1024

    async def send_async(self, method, path, body=None, token=None, headers=""):
        """Returns (status, body) over a pooled connection. Status 0 is a transport error."""
        body = encode_json(body) or b""
        try:
            while self.idle_connections and self.idle_connections[-1][0].at_eof():
                self.idle_connections.pop()[1].close()
            reader, writer = (
                self.idle_connections.pop()
                if self.idle_connections
                else await asyncio.open_connection(*self.address, ssl=self.context, limit=1 << 20)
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
        latencies, tasks, start_time = Latencies(), [], time.monotonic()

        async def send_one(index):
            request = build_request(index)
            send_time = time.monotonic()
            latencies.record_sample(send_time, (await self.send_async(*request))[0])

        for index in range(int(rate * duration)):
            await asyncio.sleep(max(0, start_time + (index + random.random()) / rate - time.monotonic()))
            tasks.append(asyncio.create_task(send_one(index)))
        await asyncio.gather(*tasks)
        return latencies

    def measure_changes(self, tenant, token, duration, rate=25):
        """Changes one rule of `tenant.main` in each request."""
        offset = random.randrange(30000)

        def build_request(index):
            rules = [BASE_RULE, build_rule("changing", 1024 + (offset + index) % 60000)]
            return "PUT", f"/v1/policies/{tenant}.main", {"rules": rules}, token

        return self.measure_requests(build_request, rate, duration)

    def get_probe_address(self, host):
        address, port = self.nodes[host]["probe_address"].rsplit(":", 1)
        return address, int(port)

    async def measure_traffic(self, host, vm, duration, rate=100):
        """Sends permitted packets to `vm`. Returns the number of each verdict."""
        verdicts, start_time = collections.Counter(), time.monotonic()
        request = struct.pack("!QBB", 0, 0, len(vm)) + vm.encode() + build_tcp_frame()
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.setblocking(False)
            for index in range(int(rate * duration) + 5):
                if index < int(rate * duration):
                    probe_socket.sendto(request, self.get_probe_address(host))
                await asyncio.sleep(max(0, start_time + (index + 1) / rate - time.monotonic()))
                with contextlib.suppress(BlockingIOError):
                    while True:
                        verdict = probe_socket.recv(64)[8]
                        verdicts[VERDICT_NAMES.get(verdict, verdict)] += 1
        return dict(verdicts)

    async def measure_migrations(self, vm, hosts, duration, interval=0.25):
        """Moves `vm`, which starts and ends on hosts[0], between two hosts. Times staging plus cutover."""
        latencies, deadline = Latencies(), time.monotonic() + duration
        for target in itertools.cycle(reversed(hosts)):
            if time.monotonic() > deadline and target == hosts[1]:
                return latencies
            start_time = time.monotonic()
            status, reply = await self.send_async("POST", f"/v1/vms/{vm}/migration", {"target": target})
            if status == 200:
                body = {"epoch": json.loads(reply)["epoch"]}
                status, _ = await self.send_async("POST", f"/v1/vms/{vm}/migration/cutover", body)
            latencies.record_sample(start_time, status)
            await asyncio.sleep(interval)


@contextlib.contextmanager
def start_cluster(host_count=4, relay_count=3, arguments=()):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        try:
            subprocess.run(
                [
                    BINARY,
                    "dev",
                    "up",
                    "--dir",
                    directory,
                    "--stores",
                    "3",
                    "--relays",
                    str(relay_count),
                    "--hosts",
                    str(host_count),
                    *arguments,
                ],
                check=True,
                capture_output=True,
            )
            yield Cluster(directory)
        finally:
            subprocess.run([BINARY, "dev", "down", "--dir", directory], capture_output=True)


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


def report_result(is_passing, figure):
    print(figure)
    sys.exit(0 if is_passing else 1)
