"""Creates VMs of one group on 2,000 connections to all stores while store nodes fail, so that writes queue and fill batches.

Expected: a creation that got 429 at its only attempt has no effect. Any other takes effect once: it has its own revision, which
is the VM's `spec_version`, and no repeat gets 412. After each 200, a host that uses the group admits the VM's address.

    overloaded_batches_apply_once.py [--seed N] [--duration S]
"""

import argparse
import asyncio
import collections
import itertools
import json
import random
import resource
import signal
import time

from driver.addresses import CLIENT_PORT, VM_MAC, get_address
from driver.case import run_case
from driver.cluster import Cluster
from driver.frames import INGRESS
from driver.probes import build_udp_probe
from driver.rules import build_rule
from driver.waiting import read_clock

CONNECTION_COUNT, PORT = 2000, 1000
DENYING_VERDICTS = (3, 4, 5)


class Load:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random, self.numbers = cluster, random.Random(seed), itertools.count(1)
        self.revisions: dict[str, int] = {}
        self.refused_vms: set[str] = set()
        self.violations: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.end_time = float("inf")

    async def send_creation(self, streams: list, store: str, vm: str, address: str) -> tuple[int, dict]:
        """`streams` holds the connection, or is empty. Status 0 means that no response arrived."""
        body = json.dumps({"tenant": "acme", "policies": ["acme.group"], "mac": VM_MAC, "addresses": [address]})
        try:
            if not streams:
                streams += await asyncio.open_connection(get_address(store), CLIENT_PORT, ssl=self.cluster.tls_context)
            streams[1].write(
                f"PUT /v1/vms/{vm} HTTP/1.1\r\nHost: store\r\nAuthorization: Bearer {self.cluster.token}\r\n"
                f"Idempotency-Key: {vm}\r\nIf-None-Match: *\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
            )
            head = (await streams[0].readuntil(b"\r\n\r\n")).decode().lower()
            length = int(head.split("content-length:")[1].split()[0])
            return int(head.split()[1]), json.loads(await streams[0].readexactly(length))
        except (OSError, EOFError):
            streams.clear()
            return 0, {}

    async def create_vms(self, store: str) -> None:
        streams: list = []
        while read_clock() < self.end_time and (number := next(self.numbers)) < 150_000:
            vm, address = f"vm{number}", f"11.{number >> 16}.{number >> 8 & 255}.{number & 255}"
            for attempt in itertools.count():
                status, reply = await self.send_creation(streams, store, vm, address)
                self.counts[f"status {status}" + " of a repeat" * (attempt > 0)] += 1
                if status == 200:
                    self.revisions[vm] = reply["revision"]
                    self.check_member(address, number)
                elif status in (429, 503) and attempt == 0 and not reply.get("state"):
                    self.refused_vms.add(vm)
                    await asyncio.sleep(0.2)
                elif status in (0, 429, 503, 504) and read_clock() < self.end_time + 60:
                    await asyncio.sleep(0.2)
                    continue
                else:
                    self.violations.append(f"attempt {attempt} at {vm} got {status}: {reply}")
                break

    def check_member(self, address: str, number: int) -> None:
        host = self.random.choice(self.cluster.hosts)
        verdict = self.cluster.exchange_probe(
            host, build_udp_probe(1, host, INGRESS, address, 1024 + number % 60000, "10.0.0.5", PORT)
        )[0]
        self.counts[f"verdict {verdict}"] += 1
        if verdict in DENYING_VERDICTS:
            self.violations.append(f"{host} gave the enforced member {address} verdict {verdict}")

    def inject_faults(self) -> None:
        cluster = self.cluster
        while read_clock() < self.end_time - 3:
            time.sleep(self.random.uniform(1.5, 3))
            leader = cluster.get_status().get("leader") or cluster.stores[0]
            kind = self.random.choice(
                ["kill leader", "pause leader", "pause followers", "pause relays", "pause relays"]
            )
            self.counts[f"fault {kind}"] += 1
            followers = [store for store in cluster.stores if store != leader]
            nodes = {"pause followers": followers, "pause relays": cluster.relays}.get(kind, [leader])
            if kind == "kill leader":
                cluster.stop_nodes(leader)
                cluster.start_nodes(leader)
            else:
                cluster.signal_nodes(signal.SIGSTOP, *nodes)
                time.sleep(self.random.choice([0.1, 0.5, 2]))
                cluster.signal_nodes(signal.SIGCONT, *nodes)

    async def run_load(self, duration: float) -> None:
        self.end_time = read_clock() + duration
        stores = itertools.islice(itertools.cycle(self.cluster.stores), CONNECTION_COUNT)
        await asyncio.gather(asyncio.to_thread(self.inject_faults), *map(self.create_vms, stores))


def find_violation() -> str | None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=40)
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster(relay_count=2, host_count=8, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.call_api("PUT", "/v1/policies/acme.group", {"rules": []})
        for host in cluster.hosts:
            cluster.create_vm(host, host, [{**build_rule("r", PORT), "source_group": "acme.group"}])
        load = Load(cluster, options.seed)
        asyncio.run(load.run_load(options.duration))
        cluster.forget_connections()
        stored, query = {}, ""
        while query is not None:
            page = cluster.call_api("GET", f"/v1/vms?limit=10000{query}")
            stored.update({vm["id"]: vm["spec_version"] for vm in page["items"] if vm["id"] not in cluster.hosts})
            query = page["next"] and f"&after={page['next']}"
        load.violations += [f"{vm} was refused, and exists" for vm in load.refused_vms & set(stored)]
        load.violations += [
            f"{vm} got revision {revision}, and has spec_version {stored.get(vm)}"
            for vm, revision in load.revisions.items()
            if stored.get(vm) != revision
        ]
        load.violations += ["two VMs share a revision"] * (len(set(stored.values())) < len(stored))
        load.violations += [f"{node} exited" for node, it in cluster.processes.items() if it.poll() is not None]
    print(*(f"{name}: {count}" for name, count in sorted(load.counts.items())), sep="\n")
    print(f"stored VMs: {len(stored)}; refused VMs: {len(load.refused_vms)}")
    return [f"{len(load.violations)} violations:\n" + "\n".join(load.violations[:15])] if load.violations else []


if __name__ == "__main__":
    run_case(find_violation)
