"""Probes the hosts at each acknowledgement of batched VM writes, large edits and detachments, while nodes fail.

Trigger: every value has one writer. The writers move addresses between VMs and groups concurrently, so that they share
    batches; replace parts of large sets, policies and groups, so that hosts fetch deltas; and edit a policy whose
    detachment is unacknowledged. Some writes are repeated on another store. Hosts, relays and the leader are paused, killed
    and cut off. A store node needs 8 CPUs for several shards.
Expected: after an acknowledgement, every open gate gives the written value's verdict (P1, P2, P5), a repeat has the first
    revision, and no two VM writes share one.

    batches_and_deltas_under_faults.py [--seed N] [--duration S]
"""

import argparse
import collections
import concurrent.futures
import itertools
import os
import random
import signal
import socket
import struct
import threading
import time
from pathlib import Path

from driver.addresses import CLIENT_PORT, VM_MAC, get_address
from driver.case import run_case
from driver.cluster import Cluster
from driver.frames import INGRESS
from driver.probes import FORWARDED, build_udp_probe
from driver.rules import build_rule
from driver.waiting import read_clock

TENANTS, HOST_COUNT, OBSERVER_COUNT, NARROW_GROUP_COUNT, PAIR_COUNT = ["t0", "t1"], 24, 14, 4, 14
WIDE_PORT, SET_PORT, RULE_PORT, DETACHMENT_PORT = 1000, 2000, 3000, 4000
CLOSED_VERDICTS, DENYING_VERDICTS = (1, 2), (3, 4)
OBSERVER_ADDRESS = "10.0.0.5"


def format_address(prefix: int, index: int) -> str:
    return f"{prefix}.{index >> 15}.{index >> 7 & 255}.{2 * (index & 127)}"


class Load:
    def __init__(self, cluster: Cluster, seed: int, duration: float) -> None:
        self.cluster, self.random, self.duration = cluster, random.Random(seed), duration
        self.violations: list[str] = []
        self.counts: collections.Counter[str] = collections.Counter()
        self.revisions: dict[int, str] = {}
        self.executor = concurrent.futures.ThreadPoolExecutor(200)
        self.source_ports = itertools.count()
        # By tenant: the VM, its host, and the number of the narrow group that it names.
        self.observers = {
            tenant: [
                (f"{tenant}-observer{index}", host, index % NARROW_GROUP_COUNT)
                for index, host in enumerate(self.random.sample(cluster.hosts, OBSERVER_COUNT))
            ]
            for tenant in TENANTS
        }

    def send_write(self, method: str, path: str, body: object, key: str) -> int:
        """Repeats the write on random stores until it succeeds, and returns its revision."""
        deadline = read_clock() + 90
        while read_clock() < deadline:
            status, reply = self.cluster.send_request(
                method, path, body, random.choice(self.cluster.stores), {"Idempotency-Key": key}, timeout=15
            )
            self.counts[f"status {status}"] += 1
            if status in (200, 202):
                return int(reply["revision"])
            if status not in (0, 429, 503, 504):
                break
            time.sleep(0.05)
        raise RuntimeError(f"{method} {path} returned {status}: {reply}")

    def write(self, method: str, path: str, body: object = None) -> int:
        """Returns at the first attempt's success. One write in five has a concurrent repeat."""
        key = os.urandom(8).hex()
        if random.random() >= 0.2:
            return self.send_write(method, path, body, key)
        attempts = [self.executor.submit(self.send_write, method, path, body, key) for _ in range(2)]
        revision = next(concurrent.futures.as_completed(attempts)).result()

        def compare_revisions(attempt: concurrent.futures.Future[int]) -> None:
            self.counts["compared attempts"] += 1
            if attempt.exception() or attempt.result() != revision:
                self.violations.append(f"{method} {path}: {revision}, then {attempt.exception() or attempt.result()}")

        for attempt in attempts:
            attempt.add_done_callback(compare_revisions)
        return revision

    def check_verdicts(self, kind: str, revision: int, probes: list[tuple[str, str, str, int, bool]]) -> None:
        """Each probe has a VM, its host, a source address, a port, and whether the rules allow it."""
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe_socket:
            probe_socket.settimeout(0.1)
            for tag, (vm, host, source, port, _) in enumerate(probes):
                source_port = 1024 + next(self.source_ports) % 60000
                request = build_udp_probe(tag, vm, INGRESS, source, source_port, OBSERVER_ADDRESS, port)
                probe_socket.sendto(request, (get_address(host), CLIENT_PORT))
            for _ in probes:
                try:
                    tag, verdict, _, version = struct.unpack("!QBQQ", probe_socket.recv(64))
                except OSError:
                    return
                if verdict in CLOSED_VERDICTS:
                    self.counts["closed probes"] += 1
                    continue
                self.counts[f"{kind} probes, {'allowed' if probes[tag][4] else 'denied'}"] += 1
                # A source port that recurs can meet a revoked connection.
                if verdict not in ((FORWARDED,) if probes[tag][4] else (*DENYING_VERDICTS, 5)):
                    self.violations.append(f"{kind} {revision=} {probes[tag]} {verdict=} {version=}")

    def write_vm(self, vm: str, spec: dict[str, object] | None) -> int:
        revision = self.write("PUT" if spec else "DELETE", f"/v1/vms/{vm}", spec)
        if self.revisions.setdefault(revision, vm) != vm:
            self.violations.append(f"{vm} and {self.revisions[revision]} share revision {revision}")
        return revision

    def create_objects(self) -> None:
        call_api = self.cluster.call_api
        for tenant in TENANTS:
            call_api("PUT", f"/v1/address-sets/{tenant}.set", {"addresses": []})
            for name in ["wide", "large", *(f"narrow{index}" for index in range(NARROW_GROUP_COUNT))]:
                call_api("PUT", f"/v1/policies/{tenant}.{name}", {"rules": []})
            rules = [
                {**build_rule("wide", WIDE_PORT), "source_group": f"{tenant}.wide"},
                {**build_rule("set", SET_PORT), "source_set": f"{tenant}.set"},
            ]
            call_api("PUT", f"/v1/policies/{tenant}.observe", {"rules": rules})
            for index in range(NARROW_GROUP_COUNT):
                rule = {**build_rule("narrow", WIDE_PORT + 1 + index), "source_group": f"{tenant}.narrow{index}"}
                call_api("PUT", f"/v1/policies/{tenant}.observe{index}", {"rules": [rule]})
            for vm, host, index in self.observers[tenant]:
                policies = [f"{tenant}.observe", f"{tenant}.observe{index}", f"{tenant}.large"]
                call_api("PUT", f"/v1/vms/{vm}", {"tenant": tenant, "policies": policies})
                call_api("POST", f"/v1/vms/{vm}/place", {"host": host})

    def move_addresses(self, tenant: str, pair_index: int, generator: random.Random) -> None:
        """Writes two VMs that draw on three addresses. Every second pair is placed, and the others are also deleted."""
        addresses = [f"10.1.{pair_index}.{2 * index + 2}" for index in range(3)]
        vms, is_placed = [f"{tenant}-member{pair_index}-{index}" for index in range(2)], pair_index % 2 == 0
        specs: dict[str, dict | None] = dict.fromkeys(vms)

        def draw_spec(vm: str) -> dict | None:
            if not is_placed and specs[vm] and generator.random() < 0.2:
                return None
            groups = ["wide"] * (generator.random() < 0.8) + [f"narrow{generator.randrange(NARROW_GROUP_COUNT)}"]
            # A placed VM also starts and stops using a group on its host.
            groups += [f"observe{generator.randrange(NARROW_GROUP_COUNT)}"] * (generator.random() < 0.3)
            policies = [f"{tenant}.{name}" for name in groups]
            return {"tenant": tenant, "policies": policies, "mac": VM_MAC, "addresses": [generator.choice(addresses)]}

        for vm in vms if is_placed else []:
            specs[vm] = draw_spec(vm)
            self.write_vm(vm, specs[vm])
            self.write("POST", f"/v1/vms/{vm}/place", {"host": generator.choice(self.cluster.hosts)})
        while read_clock() < self.end_time:
            new_specs = {vm: draw_spec(vm) for vm in generator.sample(vms, generator.choice([1, 2]))}
            new_specs = {vm: spec for vm, spec in new_specs.items() if spec != specs[vm]}
            revision = max(self.executor.map(self.write_vm, new_specs, new_specs.values()), default=0)
            specs.update(new_specs)
            members = {(it, spec["addresses"][0]) for spec in specs.values() if spec for it in spec["policies"]}
            probes = [
                (vm, host, address, port, (f"{tenant}.{group}", address) in members)
                for vm, host, index in generator.sample(self.observers[tenant], 6)
                for group, port in [("wide", WIDE_PORT), (f"narrow{index}", WIDE_PORT + 1 + index)]
                for address in addresses
            ]
            self.check_verdicts("group", revision, probes)

    def replace_members(self, tenant: str, kind: str, generator: random.Random) -> None:
        """Toggles some of the addresses in a large set, policy or group."""
        prefix, port, size, edit_sizes = {
            "set": (11, SET_PORT, 60000, [1, 40, 9000, 9000]),
            "policy": (12, RULE_PORT, 4000, [1, 40, 400, 1500]),
            "large group": (13, WIDE_PORT, 6000, [1, 40, 2500]),
        }[kind]
        members, toggled = set(), generator.sample(range(size), size // 2)
        while read_clock() < self.end_time:
            members ^= set(toggled)
            addresses = [format_address(prefix, index) for index in sorted(members)]
            if kind == "set":
                revision = self.write("PUT", f"/v1/address-sets/{tenant}.set", {"addresses": addresses})
            elif kind == "policy":
                rules = [{**build_rule(f"r{it}", port), "source": it} for it in addresses]
                revision = self.write("PUT", f"/v1/policies/{tenant}.large", {"rules": rules})
            else:

                def write_block(block: int) -> int:
                    owned = [
                        format_address(prefix, it) for it in range(250 * block, 250 * block + 250) if it in members
                    ]
                    spec = {"tenant": tenant, "policies": [f"{tenant}.wide"], "mac": VM_MAC, "addresses": owned}
                    return self.write_vm(f"{tenant}-block{block}", spec)

                revision = max(self.executor.map(write_block, {index // 250 for index in toggled}))
            probes = [
                (vm, host, format_address(prefix, index), port, index in members)
                for vm, host, _ in self.observers[tenant]
                for index in generator.choices(toggled, k=3) + generator.sample(range(size), 3)
            ]
            self.check_verdicts(kind, revision, probes)
            toggled = generator.sample(range(size), generator.choice(edit_sizes))
            time.sleep(0.3)

    def revoke_after_detachment(self, tenant: str, index: int, generator: random.Random) -> None:
        """Detaches a policy without waiting, and then revokes what it allowed, in the policy or in its set."""
        vm, host, name = f"{tenant}-user{index}", generator.choice(self.cluster.hosts), f"{tenant}.used{index}"
        rule = {**build_rule("r", DETACHMENT_PORT), "source_set": name}
        self.write("PUT", f"/v1/vms/{vm}", {"tenant": tenant, "policies": []})
        self.write("POST", f"/v1/vms/{vm}/place", {"host": host})
        while read_clock() < self.end_time:
            self.write("PUT", f"/v1/address-sets/{name}", {"addresses": ["14.0.0.1"]})
            self.write("PUT", f"/v1/policies/{name}", {"rules": [rule]})
            revision = self.write("PATCH", f"/v1/vms/{vm}", {"policies": [name]})
            self.check_verdicts("detachment", revision, [(vm, host, "14.0.0.1", DETACHMENT_PORT, True)])
            # The gate lags while its host fetches the new policy's set and group.
            self.write("PATCH", f"/v1/vms/{vm}?wait=false", {"policies": [f"{tenant}.observe"]})
            revocations = [
                [("PUT", f"/v1/address-sets/{name}", {"addresses": []})],
                [("PUT", f"/v1/policies/{name}", {"rules": []})],
                [("DELETE", f"/v1/policies/{name}", None)],
                [
                    ("PUT", f"/v1/policies/{name}?wait=false", {"rules": []}),
                    ("PUT", f"/v1/address-sets/{name}", {"addresses": []}),
                ],
            ]
            revision = [self.write(*request) for request in generator.choice(revocations)][-1]
            self.check_verdicts("detachment", revision, [(vm, host, "14.0.0.1", DETACHMENT_PORT, False)])

    def inject_faults(self, generator: random.Random) -> None:
        cluster = self.cluster
        while read_clock() < self.end_time - 2:
            leader = cluster.get_status().get("leader") or cluster.stores[0]
            # Writes gather during these short pauses, and then share batches.
            for _ in range(generator.randrange(6, 18)):
                cluster.signal_nodes(signal.SIGSTOP, leader)
                time.sleep(0.04)
                cluster.signal_nodes(signal.SIGCONT, leader)
                time.sleep(0.05)
            action = generator.choice(["pause", "kill", "partition", "partition"])
            scope = generator.choice(["host", "host", "host", "relay", "leader", "leader"])
            node = {"host": generator.choice(cluster.hosts), "relay": generator.choice(cluster.relays)}.get(
                scope, leader
            )
            duration = generator.choice([0.1, 0.3, 0.3, 1, 1, 1.5 * cluster.lease])
            self.counts[f"fault {action}:{scope}"] += 1
            if action == "pause":
                cluster.signal_nodes(signal.SIGSTOP, node)
                time.sleep(duration)
                cluster.signal_nodes(signal.SIGCONT, node)
            elif action == "kill":
                cluster.stop_nodes(node)
                time.sleep(min(duration, 1))
                cluster.start_nodes(node)
            else:
                # A host still reaches the witnesses, so its gates stay open.
                peers = [it for it in [*cluster.stores, *cluster.relays] if it != node]
                cluster.block_links([link for peer in peers for link in [(node, peer), (peer, node)]])
                time.sleep(duration)
                cluster.block_links([])

    def run_load(self) -> None:
        self.create_objects()
        self.end_time = read_clock() + self.duration
        jobs: list[tuple] = [(self.inject_faults,)]
        for tenant in TENANTS:
            jobs += [(self.move_addresses, tenant, index) for index in range(PAIR_COUNT)]
            jobs += [(self.replace_members, tenant, kind) for kind in ("set", "policy", "large group")]
            jobs += [(self.revoke_after_detachment, tenant, index) for index in range(3)]

        def run_job(function, *arguments) -> None:
            try:
                function(*arguments)
            except Exception as error:
                self.violations.append(f"{function.__name__}: {error!r}")

        threads = [threading.Thread(target=run_job, args=(*job, random.Random(self.random.random()))) for job in jobs]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        self.executor.shutdown()


def find_violation() -> str | None:
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60)
    options = parser.parse_args()
    with Cluster(
        relay_count=2, host_count=HOST_COUNT, witness_count=3, lease_ms=3000, has_runtime_directories=True
    ) as cluster:
        load = Load(cluster, options.seed, options.duration)
        load.run_load()
        for node, process in cluster.processes.items():
            if process.poll() is not None or "panicked" in (cluster.directory / f"{node}.log").read_text():
                load.violations.append(f"{node} failed: {(cluster.directory / f'{node}.log').read_text()[-1500:]}")
        tasks = Path(f"/proc/{cluster.processes['store-0'].pid}/task").glob("*/comm")
        load.counts["shards"] = sum(task.read_text() == "store-worker\n" for task in tasks)
        for store in cluster.stores:
            vars(cluster.connections).pop(store, None)
            if cluster.send_request("GET", "/healthz", store=store)[0] == 200:
                connection = vars(cluster.connections)[store]
                connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {cluster.token}"})
                for line in connection.getresponse().read().decode().splitlines():
                    if "api_batch_size_sum" in line or "api_batch_size_count" in line:
                        load.counts[f"{line.split()[0]} since the stores' last starts"] += int(float(line.split()[1]))
    print(*(f"{name}: {count}" for name, count in sorted(load.counts.items())), sep="\n")
    return [f"{len(load.violations)} violations:\n" + "\n".join(load.violations[:15])] if load.violations else []


if __name__ == "__main__":
    run_case(find_violation)
