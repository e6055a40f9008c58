"""Runs a multi-tenant load under faults, records every request, reply and probe, and judges the record.

Trigger: tenants, orchestrators and operators with their own tokens write policies, sets, groups, fleet policies and VMs
    (bulk loads, patches, rollbacks, If-Match, pipelining, wait=false, short timeouts, chunked writes, concurrent repeats,
    deletion and recreation, migrations), while nodes are killed, paused, cut off, taken over and restored.
Expected: the record agrees with a sequential model of the API and with promises P1 to P6.
Got: the violations are printed by kind. Kinds that start with `note` do not affect the exit code.

    history_load.py [--seed N] [--duration S] [--faults a,b] [--restore] [--directory D] [--control]
    history_load.py --judge D/history.pickle
"""

import argparse
import asyncio
import bisect
import collections
import itertools
import json
import pickle
import random
import signal
import struct
import time

from driver.addresses import CLIENT_PORT, VM_MAC, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.frames import EGRESS, INGRESS
from driver.probes import build_udp_probe
from driver.waiting import read_clock, wait_until
from tenant_history.gaps import UDP_STREAM_TIMEOUT, GapTracker, read_sessions

TENANTS = ["t0", "t1", "t2"]
OPERATOR_POLICIES, OPERATOR_SETS = ["op0", "op1", "op2"], ["os0", "os1"]
ADDRESS_POOL = [f"10.1.0.{index}" for index in range(1, 9)]
REMOTE_ADDRESSES = ADDRESS_POOL + ["10.0.0.1", "10.0.0.2", "10.0.0.4", "203.0.113.1", "203.0.113.2"]
INGRESS_PORTS, EGRESS_PORTS, FILLER_PORT = [1000, 1001, 1002], [2000, 2001], 20000
INFINITY = float("inf")
list_policies = lambda tenant: [f"{tenant}.p{index}" for index in range(5)]
list_sets = lambda tenant: [f"{tenant}.s{index}" for index in range(3)]
get_vm_address = lambda vm: f"10.0.0.{int(vm[2:]) + 1}"
get_owner = lambda name: name.split(".")[0] if "." in name else None
strip_length = lambda addresses: tuple(address.removesuffix("/32") for address in addresses)


def parse_rule(rule):
    """Returns (id, priority, direction, action, port, reference). The reference restricts the remote address."""
    side = "source" if rule["direction"] == "ingress" else "destination"
    reference = next(((kind, rule[f"{side}_{kind}"]) for kind in ("set", "group") if f"{side}_{kind}" in rule), None)
    return rule["id"], rule["priority"], rule["direction"], rule["action"], int(rule["destination_ports"]), reference


# ---------------------------------------------------------------- load


class Load(asyncio.DatagramProtocol):
    def __init__(self, cluster, options):
        self.cluster, self.options, self.random = cluster, options, random.Random(options.seed)
        self.vms = [f"vm{index}" for index in range(options.vms)]
        self.record = {
            "writes": [],
            "reads": [],
            "probes": [],
            "faults": [],
            "releases": [],
            "stagings": [],
            "audit": {},
            "restores": [],
            "probation": [],
            "suspensions": [],
            "terms": [],
            "errors": [],
            "lease": cluster.lease,
            "has_dedicated_witnesses": bool(cluster.witnesses),
        }
        self.idle_connections, self.pending_probes = collections.defaultdict(list), {}
        self.counter, self.is_running, self.is_paused, self.active_count = itertools.count(1), True, False, 0
        self.versions = collections.defaultdict(lambda: collections.deque([0], maxlen=6))
        self.vm_hosts = {vm: collections.deque(cluster.hosts[:1], maxlen=3) for vm in self.vms}
        self.vm_tenants = {vm: TENANTS[max(0, index % 5 - 2)] for index, vm in enumerate(self.vms)}
        self.flows = {
            vm: collections.deque(maxlen=20000 if vm in self.vms[-2:] and options.flood else 6) for vm in self.vms
        }
        self.audit_sequence, self.port_counters = 0, collections.defaultdict(itertools.count)

    def choose_skewed(self, items):
        return items[int(len(items) * self.random.random() ** 1.7)]

    async def send_request(self, method, path, payload, token, headers=(), timeout=25, store=None):
        store = store or self.random.choice(self.cluster.stores)
        writer = None
        try:
            async with asyncio.timeout(timeout):
                pool = self.idle_connections[store]
                while pool and (pool[-1][0].at_eof() or pool[-1][1].is_closing()):
                    pool.pop()[1].close()
                reader, writer = (
                    pool.pop()
                    if pool
                    else await asyncio.open_connection(
                        get_address(store),
                        CLIENT_PORT,
                        ssl=self.cluster.tls_context,
                        local_addr=("127.9.0.1", 0),
                        limit=1 << 24,
                    )
                )
                lines = [
                    f"{method} {path} HTTP/1.1",
                    "Host: store",
                    f"Authorization: Bearer {token}",
                    f"Content-Length: {len(payload)}",
                    *headers,
                ]
                writer.write("\r\n".join(lines).encode() + b"\r\n\r\n" + payload)
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                if "content-length: " in head:
                    content = await reader.readexactly(int(head.split("content-length: ")[1].split("\r")[0]))
                else:
                    content = b""
                    while size := int(await reader.readline(), 16):
                        content += (await reader.readexactly(size + 2))[:-2]
                    await reader.readline()
                pool.append((reader, writer))
                return int(head[9:12]), json.loads(content)
        except (OSError, EOFError, ValueError, TimeoutError):
            if writer:
                writer.transport.abort()
            return 0, {}

    async def read_path(self, caller, path):
        sent = read_clock()
        status, reply = await self.send_request(
            "GET", path, b"", caller["token"], timeout=12 if "/changes/" in path else 3
        )
        received, stored = read_clock(), reply
        if "rules" in reply:
            stored = {**reply, "rules": frozenset(map(parse_rule, reply["rules"]))}
        self.record["reads"].append(
            {
                "caller": caller["name"],
                "tenant": caller["tenant"],
                "path": path,
                "sent": sent,
                "received": received,
                "status": status,
                "reply": stored,
            }
        )
        if status == 200 and "version" in reply and "?" not in path:
            self.versions[path].append(reply["version"])
        if status == 200 and reply.get("state") == "enforced":
            self.probe_burst()
        return status, reply

    async def write_path(
        self, caller, method, path, body=None, if_match=None, predecessor=None, key=None, must_wait=False, has_key=True
    ):
        """Repeats the write under one key until it is committed or refused. Returns the final (status, reply).

        Without `has_key` it sends one attempt with no Idempotency-Key."""
        key, payload = key or f"k{next(self.counter)}", b"" if body is None else json.dumps(body).encode()
        write = {
            "key": key,
            "author": caller["name"],
            "role": caller["role"],
            "tenant": caller["tenant"],
            "method": method,
            "path": path,
            "body": body,
            "body_start": payload[:512].decode(),
            "if_match": if_match,
            "predecessor": predecessor,
            "attempts": [],
        }
        self.record["writes"].append(write)
        write["has_key"] = has_key
        headers = (
            [f"Idempotency-Key: {key}"] * has_key
            + [f'If-Match: "{if_match}"'] * (if_match is not None)
            + [f"Epochwall-After: {predecessor}"] * bool(predecessor)
        )

        async def send_attempt(query, delay=0):
            await asyncio.sleep(delay)
            attempt = {"sent": read_clock(), "query": query, "received": INFINITY, "status": 0, "reply": {}}
            write["attempts"].append(attempt)
            failover = ["Epochwall-Failover: true"] * (self.random.random() < 0.3)
            status, reply = await self.send_request(
                method, path + query, payload, caller["token"], headers + failover, timeout=12
            )
            attempt.update(received=read_clock(), status=status, reply=reply)
            if status == 200:
                self.probe_burst(path)
            return status, reply

        refusal_count, deadline = 0, read_clock() + 90
        while read_clock() < deadline:
            query = self.random.choices(
                [
                    "?timeout_ms=10000",
                    "?wait=false&timeout_ms=10000",
                    f"?timeout_ms={self.random.choice([1, 3, 10, 50, 300])}",
                ],
                [6, self.options.no_wait_weight * (not must_wait), 2],
            )[0]
            if has_key and self.random.random() < self.options.hedge_rate:
                results = await asyncio.gather(
                    send_attempt(query), send_attempt("?timeout_ms=10000", self.random.choice([0, 0.001, 0.01]))
                )
                status, reply = min(
                    results,
                    key=lambda result: (result[0] != 200, "revision" not in result[1], not 400 <= result[0] < 500),
                )
            else:
                status, reply = await send_attempt(query)
            if "revision" in reply:
                self.versions[path.removesuffix("/rollback")].append(reply["revision"])
                if status in (200, 409):
                    return status, reply
                if not has_key or not must_wait and self.random.random() < 1 - 0.6 / self.options.no_wait_weight:
                    asyncio.create_task(self.follow_change(caller, reply["revision"]))
                    return status, reply
            elif not has_key:
                return status, reply
            elif status == 424 and (refusal_count := refusal_count + 1) < 3:
                pass
            elif 400 <= status < 500 and status != 429 and not reply["type"].endswith("fence-pending"):
                return status, reply
            await asyncio.sleep(0.03)
        self.record["errors"].append(f"{method} {path} with key {key} was not resolved in 90 s: {status} {reply}")
        return status, reply

    async def follow_change(self, caller, revision):
        for _ in range(4):
            query = self.random.choice(["wait=false", "timeout_ms=10000", "timeout_ms=20"])
            if (await self.read_path(caller, f"/v1/changes/{revision}?{query}"))[0] in (200, 410):
                return

    def send_probe(self, host, vm, direction, remote, remote_port, local, local_port):
        probe = [host, vm, direction, remote, remote_port, local, local_port, read_clock(), None, None, 0, 0]
        tag = next(self.counter)
        self.pending_probes[tag] = probe
        self.record["probes"].append(probe)
        endpoints = (
            (remote, remote_port, local, local_port)
            if direction == INGRESS
            else (local, local_port, remote, remote_port)
        )
        self.transport.sendto(build_udp_probe(tag, vm, direction, *endpoints), (get_address(host), CLIENT_PORT))

    def datagram_received(self, data, _):
        tag, *result = struct.unpack("!QBQQ", data)
        probe = self.pending_probes.pop(tag)
        probe[8:] = [read_clock(), *result]
        if probe[2] == EGRESS and result[0] == 0:
            self.flows[probe[1]].append(probe[3:7])

    def probe_vm(self, vm, host=None, draw=None):
        hosts, draw, choose = self.vm_hosts[vm], self.random.random() if draw is None else draw, self.random.choice
        host, local = host or (hosts[-1] if self.random.random() < 0.6 else choose(hosts)), get_vm_address(vm)
        if draw < 0.04:
            self.send_probe(
                host,
                vm,
                EGRESS,
                choose(REMOTE_ADDRESSES),
                choose(EGRESS_PORTS),
                local,
                45000 + next(self.port_counters[vm]) % 20011,
            )
        elif draw < 0.3 and self.flows[vm]:
            self.send_probe(host, vm, INGRESS, *choose(self.flows[vm]))
        elif draw < 0.4:
            self.send_probe(host, vm, INGRESS, "203.0.113.1", 4000, local, FILLER_PORT + self.random.randrange(2600))
        else:
            self.send_probe(
                host,
                vm,
                INGRESS,
                choose(REMOTE_ADDRESSES),
                4000,
                choose(ADDRESS_POOL) if draw > 0.95 else local,
                choose(INGRESS_PORTS),
            )

    def probe_burst(self, path=""):
        if path.startswith("/v1/vms/"):
            for host in set(self.vm_hosts[path.split("/")[3]]):
                self.probe_vm(path.split("/")[3], host)
        for vm in self.random.sample(self.vms, 5):
            self.probe_vm(vm)

    async def run_probes(self):
        while True:
            for vm in self.vms:
                self.probe_vm(vm)
            for vm in self.vms[-2:] * self.options.flood:
                self.probe_vm(vm, draw=self.random.choice([0, 0.1]))
            await asyncio.sleep(0.02)

    def build_rule(self, policy, rule_id, may_reference=True):
        choose, owner = self.random.choice, get_owner(policy)
        direction = choose(["ingress", "ingress", "egress"])
        actions = ["allow"] * 5 + ["deny", "deny", "allow-stateless"] if owner else ["allow", "deny", "pass", "pass"]
        rule = {
            "id": rule_id,
            "priority": self.random.randrange(4),
            "direction": direction,
            "action": choose(actions),
            "protocol": "udp",
            "destination_ports": str(choose(INGRESS_PORTS if direction == "ingress" else EGRESS_PORTS)),
        }
        side, draw = "source" if direction == "ingress" else "destination", self.random.random() if may_reference else 1
        if draw < 0.3:
            rule[f"{side}_set"] = self.choose_skewed(list_sets(owner) if owner else OPERATOR_SETS + ["t1.s0"])
        elif draw < (0.6 if owner else 0.95):
            rule[f"{side}_group"] = self.choose_skewed(
                list_policies(owner) if owner else ["op0", "t0.p1", "t1.p0", "op1"]
            )
        return rule

    def build_filler(self, count, start=0):
        variant = self.random.randrange(3)
        return [
            {
                "id": f"f{index}",
                "priority": variant,
                "direction": "ingress",
                "action": "allow" if (index + variant) % 3 else "deny",
                "protocol": "udp",
                "destination_ports": str(FILLER_PORT + index),
            }
            for index in range(start, start + count)
        ]

    def build_rules(self, policy, may_reference=True):
        indexes = self.random.sample(
            range(6),
            self.random.randrange(2 if get_owner(policy) is None else 1, 4 if get_owner(policy) is None else 7),
        )
        filler_count = self.random.choice(
            {"t0.p1": [2600, 2600, 1100, 0], "t1.p2": [0, 0, 2100], "op1": [0, 0, 0, 2100]}.get(policy, [0])
        )
        return [self.build_rule(policy, f"r{index}", may_reference) for index in indexes] + self.build_filler(
            filler_count * self.options.scale
        )

    def build_addresses(self, name):
        filler_count, variant = (
            self.random.choice([17000, 5000, 0]) if name in ("t0.s1", "os1") else 0,
            self.random.randrange(2),
        )
        return self.random.sample(REMOTE_ADDRESSES, self.random.randrange(9)) + [
            f"172.{16 + variant}.{index >> 8}.{index & 255}" for index in range(filler_count)
        ]

    def build_vm_fields(self, vm, role, is_complete):
        sample, tenant = self.random.sample, self.vm_tenants[vm]
        if role != "tenant" and self.random.random() < 0.05:
            tenant = self.vm_tenants[vm] = self.choose_skewed(TENANTS)
        fields = {
            "policies": list(
                dict.fromkeys(self.choose_skewed(list_policies(tenant)) for _ in range(self.random.randrange(4)))
            )
        }
        if role != "tenant":
            pool = sample(ADDRESS_POOL, 3)
            fields.update(
                tenant=tenant,
                mac=VM_MAC,
                addresses=[get_vm_address(vm)] + pool[: self.random.randrange(2)],
                additional_nics=[
                    {"id": f"eth{index}", "addresses": [pool[index]]}
                    for index in range(1, self.random.choice([1, 1, 2, 3]))
                ],
            )
        if role == "operator" and self.random.random() < 0.6:
            fields["operator_policies"] = sample(OPERATOR_POLICIES, self.random.choice([0, 0, 1, 2]))
        return (
            fields
            if is_complete
            else {name: fields[name] for name in sample(list(fields), self.random.randint(1, min(2, len(fields))))}
        )

    def build_write(self, caller):
        """Returns (method, path, body) of a write that the caller's role may send."""
        role, draw, choose = caller["role"], self.random.random(), self.random.choice
        tenant = caller["tenant"] or self.choose_skewed([None, *TENANTS])
        if role != "tenant" and self.random.random() < 0.25:
            vms = self.random.sample(self.vms, self.random.randrange(5))
            body = {
                "vms": [{"id": vm, **self.build_vm_fields(vm, role, True)} for vm in vms[3:]],
                "vm_patches": [{"id": vm, "patch": self.build_vm_fields(vm, role, False)} for vm in vms[:3]],
            }
            if role == "operator":
                policies = self.random.sample(
                    list_policies(tenant) if tenant else OPERATOR_POLICIES, self.random.randrange(3)
                )
                body["policies"] = [{"id": name, "rules": self.build_rules(name)} for name in policies]
                sets = self.random.sample(list_sets(tenant) if tenant else OPERATOR_SETS, self.random.randrange(2))
                body["address_sets"] = [{"id": name, "addresses": self.build_addresses(name)} for name in sets]
                if policies and draw < 0.3:
                    body["expected_policies"] = [
                        {"id": policies[0], "version": self.versions[f"/v1/policies/{policies[0]}"][-1]}
                    ]
            if vms and draw > 0.8:
                body["expected_vms"] = [{"id": vms[0], "version": self.versions[f"/v1/vms/{vms[0]}"][-1]}]
            return "POST", "/v1/bulk", body
        if role == "orchestrator" or draw < 0.2:
            own_vms = [
                vm
                for vm in self.vms
                if role != "tenant" or self.vm_tenants[vm] == tenant or self.random.random() < 0.02
            ]
            vm, is_complete = self.choose_skewed(own_vms or self.vms), role != "tenant" and self.random.random() < 0.3
            return "PUT" if is_complete else "PATCH", f"/v1/vms/{vm}", self.build_vm_fields(vm, role, is_complete)
        if role == "operator" and draw < 0.27:
            return (
                "PUT",
                "/v1/fleet-policies",
                {"policies": self.random.sample(OPERATOR_POLICIES, choose([0, 0, 1, 2]))},
            )
        is_policy = self.random.random() < 0.65
        names = (
            (list_policies(tenant) if tenant else OPERATOR_POLICIES)
            if is_policy
            else (list_sets(tenant) if tenant else OPERATOR_SETS)
        )
        name, draw = self.choose_skewed(names), self.random.random()
        if draw < 0.12:
            return "DELETE", f"/v1/{'policies' if is_policy else 'address-sets'}/{choose(names[-2:])}", None
        path = f"/v1/{'policies' if is_policy else 'address-sets'}/{name}"
        if draw < 0.22:
            return "POST", f"{path}/rollback", {"version": choose(self.versions[path])}
        if draw < 0.45:
            return (
                "PUT",
                path,
                {"rules": self.build_rules(name)} if is_policy else {"addresses": self.build_addresses(name)},
            )
        if not is_policy:
            added, removed = self.random.sample(REMOTE_ADDRESSES, 2)
            return (
                "PATCH",
                path,
                choose([{"add": [added]}, {"remove": [removed]}, {"add": [added], "remove": [removed]}]),
            )
        if name == "t0.p1" and draw < 0.65:
            rules = self.build_filler(choose([20, 250, 400, 600]), self.random.randrange(400))
            return "PATCH", path, {"remove": [rule["id"] for rule in rules], "add": rules}
        rule = self.build_rule(name, f"r{self.random.randrange(6)}")
        return (
            "PATCH",
            path,
            choose(
                [
                    {"add": [rule]},
                    {"remove": [rule["id"]]},
                    {"add": [rule], "remove": [rule["id"]]},
                    {"add": [rule], "remove": [rule["id"]]},
                ]
            ),
        )

    async def send_writes(self, caller):
        if self.random.random() < 0.15:
            writes = [write for write in (self.build_write(caller) for _ in range(4)) if write[1] != "/v1/bulk"]
            keys = [f"k{next(self.counter)}" for _ in writes]
            await asyncio.gather(
                *[
                    self.write_path(caller, *write, key=key, predecessor=predecessor)
                    for write, key, predecessor in zip(writes, keys, [None, *keys], strict=False)
                ]
            )
            return
        method, path, body = self.build_write(caller)
        if_match = None
        if path != "/v1/bulk" and self.random.random() < 0.2:
            if_match = (await self.read_path(caller, path.removesuffix("/rollback")))[1].get("version", 0)
        await self.write_path(
            caller, method, path, body, if_match, has_key=self.random.random() >= self.options.keyless_rate
        )

    async def send_read(self, caller):
        choose, tenant = self.random.choice, caller["tenant"] or self.choose_skewed(TENANTS)
        record_path = choose(
            [
                f"/v1/policies/{self.choose_skewed(list_policies(tenant))}",
                f"/v1/address-sets/{choose(list_sets(tenant))}",
            ]
        )
        vm = choose(self.vms)
        query = f"direction=ingress&protocol=udp&source={choose(REMOTE_ADDRESSES)}&destination={get_vm_address(vm)}&source_port=4001&destination_port={choose(INGRESS_PORTS)}"
        await self.read_path(
            caller,
            choose(
                [
                    record_path,
                    f"{record_path}?version={choose(self.versions[record_path])}",
                    f"{record_path}/history",
                    f"/v1/vms/{vm}",
                    f"/v1/vms/{vm}/explain?{query}",
                    f"/v1/vms?tenant={tenant}&policy={choose(list_policies(tenant))}",
                ]
            ),
        )

    async def move_vm(self, caller, vm):
        path, choose = f"/v1/vms/{vm}", self.random.choice
        status, view = await self.read_path(caller, path)
        host, draw = (
            self.choose_skewed([host for host in self.cluster.hosts if host != view.get("host")]),
            self.random.random(),
        )

        async def finish_migration(epoch, source, target):
            if self.random.random() < 0.5:
                release = {"vm": vm, "epoch": epoch, "source": source, "target": target, "sent": read_clock()}
                self.record["releases"].append(release)
                release["status"] = await asyncio.to_thread(
                    self.cluster.call_agent, source, "POST", f"{path}/release", {"epoch": epoch}
                )
                release["received"] = read_clock()
                self.probe_burst(path)
                await asyncio.sleep(choose([0, 0.05, 0.6]))
            decision = choose(["cutover"] * 3 + ["abort"])
            if decision == "abort":
                self.vm_hosts[vm].append(source)
            await self.write_path(
                caller, "POST", f"{path}/migration/{decision}", {"epoch": epoch}, must_wait=self.random.random() < 0.9
            )

        if status == 404 and draw < 0.5:
            self.vm_hosts[vm].append(host)
            await self.write_path(
                caller,
                "POST",
                "/v1/bulk",
                {"vms": [{"id": vm, "host": host, **self.build_vm_fields(vm, "orchestrator", True)}]},
            )
        elif status == 404:
            await self.write_path(
                caller, "PUT", path, self.build_vm_fields(vm, "orchestrator", True), if_match=choose([None, 0])
            )
        elif status != 200:
            return
        elif view.get("migration"):
            await finish_migration(view["migration"]["epoch"], view["migration"]["source"], view["migration"]["target"])
        elif view.get("recovered_migration_epoch") and (migration := view.get("current_migration")):
            await finish_migration(migration["epoch"], migration["source"], migration["target"])
        elif not view.get("host") or draw < 0.12:
            self.vm_hosts[vm].append(host)
            await self.write_path(
                caller,
                "POST",
                f"{path}/place",
                {"host": host, "expected_epoch": view["latest_epoch"]},
                must_wait=self.random.random() < 0.8,
            )
        elif draw < 0.22:
            await self.write_path(caller, "DELETE", path)
        else:
            self.vm_hosts[vm].append(host)
            staging = {"vm": vm, "source": view["host"], "sent": read_clock()}
            status, reply = await self.write_path(caller, "POST", f"{path}/migration", {"target": host}, must_wait=True)
            if status == 200:
                self.record["stagings"].append({**staging, "received": read_clock()})
            await asyncio.sleep(choose([0, 0.1, 0.5, 1.5]))
            if status == 200:
                await finish_migration(reply["epoch"], view["host"], host)

    async def run_worker(self, action, mean_delay):
        while self.is_running:
            if not self.is_paused:
                self.active_count += 1
                await action()
                self.active_count -= 1
            await asyncio.sleep(self.random.expovariate(1 / mean_delay) / self.options.rate)

    async def read_audit(self):
        while True:
            status, page = await self.send_request(
                "GET", f"/v1/audit?after={self.audit_sequence}", b"", self.cluster.token, timeout=3
            )
            if status != 200:
                return False
            self.record["audit"].update((item["sequence"], item) for item in page["items"])
            self.audit_sequence = page["next"]
            if not page["has_more"]:
                return True

    async def monitor_cluster(self):
        await self.read_audit()
        sent = read_clock()
        status, reply = await self.send_request("GET", "/v1/cluster", b"", self.cluster.token, timeout=1)
        if reply.get("leader"):
            self.record["terms"].append({"sent": sent, "received": read_clock(), "term": reply["term"]})
        self.record["probation"] += [(read_clock(), host) for host in reply.get("lease", {}).get("probation_hosts", [])]

    async def sample_suspensions(self):
        """Runs apart from `monitor_cluster`, whose read of the audit trail blocks for seconds during a suspension."""
        stores = itertools.cycle(self.cluster.stores)
        while self.is_running:
            sent = read_clock()
            _, reply = await self.send_request(
                "GET", "/v1/cluster", b"", self.cluster.token, timeout=1, store=next(stores)
            )
            self.record["suspensions"] += [sent] * bool(reply.get("suspension") or ":history-" in reply.get("type", ""))
            await asyncio.sleep(0.25)

    def inject_fault(self, kind, generator, blocked_links, track):
        cluster = self.cluster
        leader = cluster.get_status().get("leader") or cluster.stores[0]
        followers, host = [store for store in cluster.stores if store != leader], generator.choice(cluster.hosts)
        action, scope = kind.split(":")
        nodes = {
            "leader": [leader],
            "follower": followers[:1],
            "stores": cluster.stores,
            "majority": generator.sample(cluster.stores, len(cluster.stores) // 2 + 1),
            "relay": [generator.choice(cluster.relays or cluster.stores)],
            "relays": cluster.relays,
            "witness": [generator.choice(cluster.witnesses or cluster.stores)],
            "witnesses": cluster.witnesses,
            "host": [host],
            "rack": generator.sample(cluster.hosts, 2),
        }[scope]
        if not nodes:
            return
        duration = generator.choice([0.1, 0.4, 1, 2.5, cluster.lease * 1.4])
        fault = {"kind": kind, "nodes": nodes, "start": read_clock(), "end": INFINITY}
        self.record["faults"].append(fault)
        peers = {
            "cut-relays": cluster.relays + cluster.stores,
            "cut-hosts": cluster.hosts,
            "cut-dedicated-relays": cluster.relays,
        }.get(action, cluster.list_nodes())
        links = [(node, peer) for node in nodes for peer in peers if peer not in nodes]
        if action in ("kill", "stop", "power-loss", "empty-disk"):
            cluster.stop_nodes(*nodes, signal_number=signal.SIGTERM if action == "stop" else signal.SIGKILL)
            if action in ("power-loss", "empty-disk"):
                cluster.clear_runtime_directories(*nodes)
            if action == "empty-disk":
                cluster.replace_disk(nodes[0])
            fault["stopped"] = read_clock()
            time.sleep(duration)
            fault["restarted"] = read_clock()
            cluster.start_nodes(*nodes)
        elif action == "pause":
            cluster.signal_nodes(signal.SIGSTOP, *nodes)
            time.sleep(duration)
            cluster.signal_nodes(signal.SIGCONT, *nodes)
        elif action == "stutter":
            for _ in range(int(duration / 0.1) + 1):
                cluster.signal_nodes(signal.SIGSTOP, *nodes)
                time.sleep(0.09)
                cluster.signal_nodes(signal.SIGCONT, *nodes)
                time.sleep(0.01)
        elif action == "set-lease":
            cluster.send_request(
                "PUT",
                "/v1/cluster/lease",
                {"duration_ms": int(cluster.lease * generator.choice([400, 1000]))},
                timeout=5,
            )
        elif action == "transfer":
            cluster.send_request("PUT", "/v1/cluster/leader", {"leader": followers[0]}, timeout=5)
        elif action == "take-over":
            old = cluster.processes[host]
            cluster.start_nodes(host, flags=["--take-over"])
            wait_until(lambda: old.poll() is not None or cluster.processes[host].poll() is not None, 30)
            if old.poll() is None:
                fault["is_refused"], cluster.processes[host] = True, old
        else:
            reverse_links = [link[::-1] for link in links]
            blocked_links[track] = {"inbound": reverse_links, "outbound": links}.get(action, links + reverse_links)
            cluster.block_links(sum(blocked_links.values(), []))
            time.sleep(duration)
            blocked_links[track] = []
            cluster.block_links(sum(blocked_links.values(), []))
        fault["end"] = read_clock()
        if action in ("power-loss", "empty-disk") or scope.startswith("witness"):
            time.sleep(cluster.lease + 1)
        time.sleep(generator.uniform(0.5, 2))

    def run_faults(self, kinds, track, blocked_links, deadline):
        generator = random.Random(f"{self.options.seed}{track}{len(self.record['restores'])}")
        while kinds and read_clock() < deadline:
            self.inject_fault(generator.choice(kinds), generator, blocked_links, track)
            for node, process in list(self.cluster.processes.items()):
                if (node.startswith("host")) == (track == "host") and process.poll() is not None:
                    self.record["errors"].append(
                        f"{node} exited by itself with {process.returncode} at {read_clock():.1f}"
                    )
                    self.cluster.start_nodes(node)

    async def run_phase(self, duration):
        kinds, blocked_links = [kind for kind in self.options.faults.split(",") if kind], {"host": [], "control": []}
        host_kinds = [kind for kind in kinds if kind.endswith((":host", ":rack"))]
        tracks = [("host", host_kinds), ("control", [kind for kind in kinds if kind not in host_kinds])]
        deadline = read_clock() + duration
        await asyncio.gather(
            asyncio.sleep(duration),
            *[asyncio.to_thread(self.run_faults, kinds, track, blocked_links, deadline) for track, kinds in tracks],
        )

    async def drain_workers(self):
        self.is_paused = True
        while self.active_count or not await self.read_audit():
            await asyncio.sleep(0.1)

    def restore_backup(self, backup_file):
        cluster = self.cluster
        fault = {"kind": "restore:all", "nodes": cluster.hosts, "start": read_clock(), "end": INFINITY}
        self.record["faults"].append(fault)
        cluster.stop_nodes(*cluster.stores, *cluster.witnesses)
        for store in cluster.stores:
            cluster.replace_disk(store)
        cluster.initialize_store("--from-backup", backup_file)
        cluster.start_nodes(*cluster.stores, *cluster.witnesses)
        cluster.attest_restore()
        cluster.wait_until_ready(timeout=60)
        plan = cluster.call_api("GET", "/v1/reconciliation")
        fault["end"] = read_clock()
        self.record["restores"].append(
            {"start": fault["start"], "history": plan["history_id"], "backup_revision": plan["backup_revision"]}
        )

    async def run_load(self):
        cluster, callers = self.cluster, []
        self.transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: self, local_addr=("127.9.0.1", 0)
        )
        self.transport.get_extra_info("socket").setsockopt(1, 33, 1 << 24)  # SO_RCVBUFFORCE
        roles = (
            [("tenant", "t0")] * 4
            + [("tenant", "t1")] * 2
            + [("tenant", "t2")]
            + [("operator", None)] * 3
            + [("orchestrator", None)] * 2
        )
        for role, tenant in roles + [("orchestrator", None)] * len(self.vms):
            name = f"{role}-{len(callers)}"
            callers.append(
                {"name": name, "role": role, "tenant": tenant, "token": cluster.create_token(name, role, tenant)}
            )
        operator = callers[7]
        await self.write_path(
            operator,
            "POST",
            "/v1/bulk",
            {
                "address_sets": [
                    {"id": name, "addresses": self.build_addresses(name)}
                    for name in OPERATOR_SETS + sum(map(list_sets, TENANTS), [])
                ],
                "policies": [
                    {"id": name, "rules": self.build_rules(name)}
                    for name in OPERATOR_POLICIES + sum(map(list_policies, TENANTS), [])
                ],
            },
            must_wait=True,
        )
        actions = [(lambda caller=caller: self.send_writes(caller), 0.1) for caller in callers[: len(roles)]]
        actions += [
            (lambda caller=caller: self.send_read(caller), 0.1) for caller in (callers[0], callers[4], operator)
        ]
        actions += [
            (lambda caller=caller, vm=vm: self.move_vm(caller, vm), 0.4 + index * 0.15)
            for index, (caller, vm) in enumerate(zip(callers[len(roles) :], self.vms, strict=False))
        ]
        actions += [
            (lambda: self.move_vm(callers[10], self.choose_skewed(self.vms)), 0.2)
        ] * self.options.racing_orchestrators
        tasks = [
            asyncio.create_task(self.run_worker(*action)) for action in actions + [(self.monitor_cluster, 0.5)]
        ] + [asyncio.create_task(self.run_probes()), asyncio.create_task(self.sample_suspensions())]
        await asyncio.sleep(2)
        if self.options.restore:
            await asyncio.sleep(3)
            await asyncio.to_thread(cluster.run_client, "cluster", "backup", cluster.directory / "backup")
            await self.run_phase(self.options.duration / 2)
            await self.drain_workers()
            await asyncio.to_thread(self.restore_backup, cluster.directory / "backup")
            self.is_paused = False
        await self.run_phase(self.options.duration / (1 + self.options.restore))
        await self.drain_workers()
        await asyncio.to_thread(cluster.wait_until_ready, timeout=60)
        self.record["final_time"] = read_clock()
        for path in [f"/v1/policies/{name}" for name in OPERATOR_POLICIES + sum(map(list_policies, TENANTS), [])] + [
            f"/v1/address-sets/{name}" for name in OPERATOR_SETS + sum(map(list_sets, TENANTS), [])
        ]:
            await self.read_path(operator, path)
        for vm in self.vms:
            view = (await self.read_path(operator, f"/v1/vms/{vm}"))[1]
            if view.get("host") and not view.get("migration"):
                result = cluster.exchange_probe(
                    view["host"], build_udp_probe(1, vm, INGRESS, "203.0.113.1", 4000, get_vm_address(vm), 1000)
                )
                if result[1:] != (view["epoch"], view["version"]):
                    self.record["errors"].append(
                        f"after the load, {vm} shows {result} on its host, and the store has {view}"
                    )
        if changes := (await self.read_path(operator, "/v1/changes"))[1].get("items"):
            self.record["errors"].append(f"changes still wait after the load: {changes[:3]}")
        for task in tasks:
            if task.done():
                task.result()
            task.cancel()


# ---------------------------------------------------------------- model


class Record:
    """One version of a policy or a set. `previous` is the version before it."""

    def __init__(self, content, version, previous):
        self.content, self.version, self.previous, self.index = content, version, previous, None
        self.references = {rule[5] for rule in content.values() if rule[5]} if isinstance(content, dict) else set()

    def list_rules(self, direction, port):
        if self.index is None:
            self.index = collections.defaultdict(list)
            for rule in sorted(
                self.content.values(),
                key=lambda rule: (rule[1], ["deny", "allow", "allow-stateless", "pass"].index(rule[3])),
            ):
                self.index[rule[2], rule[4]].append(rule)
        return self.index.get((direction, port), ())

    def list_history(self):
        record = self
        while record:
            yield record
            record = record.previous


Vm = collections.namedtuple("Vm", "tenant policies operator_policies addresses nics version created")
Value = collections.namedtuple("Value", "content version")
EMPTY = Value((), 0)


class Refusal(Exception):
    pass


def list_dependencies(state, vm):
    """A state maps ("policy" | "set" | "vm", id), ("group", policy, tenant) and "fleet" to values that have a `version`."""
    spec = state["vm", vm]
    keys = [("policy", name) for name in state["fleet"].content + spec.operator_policies + spec.policies]
    named = {
        reference if reference[0] == "set" else (*reference, spec.tenant)
        for key in keys
        for reference in state[key].references
    }
    return [("vm", vm), "fleet", *keys, *named]


def get_vm_version(state, vm):
    return max(state.get(key, EMPTY).version for key in list_dependencies(state, vm)) if ("vm", vm) in state else 0


def select_action(state, vm, direction, remote, port):
    spec = state["vm", vm]
    for tier in (state["fleet"].content, spec.operator_policies, spec.policies):
        rules = (rule for name in tier for rule in state["policy", name].list_rules(direction, port))
        get_members = lambda reference: (
            state.get(reference if reference[0] == "set" else (*reference, spec.tenant), EMPTY).content
        )
        rule = next((rule for rule in rules if not rule[5] or remote in get_members(rule[5])), None)
        if rule and rule[3] != "pass":
            return rule[3]
    return None


def apply_write(old, write, revision):
    """Returns (new state, the version that a no-op answers with). Raises Refusal with the applicable statuses."""
    state, statuses, body, method = dict(old), set(), write["body"], write["method"]
    _, _, collection, name, suffix = (write["path"].split("/", 4) + [None, None])[:5]
    key = {
        "policies": ("policy", name),
        "address-sets": ("set", name),
        "vms": ("vm", name),
        "fleet-policies": "fleet",
    }.get(collection)
    version = get_vm_version(old, name) if collection == "vms" else old.get(key, EMPTY).version
    if write["if_match"] not in (None, version):
        statuses.add(412)

    def store_content(key, content):
        if key not in state or state[key].content != content:
            state[key] = Record(content, revision, state.get(key))

    parse_rules = lambda rules: {rule["id"]: parse_rule(rule) for rule in rules}

    def edit_vm(vm, fields, may_create):
        current = state.get(("vm", vm))
        if not current and not may_create or write["tenant"] and current.tenant != write["tenant"]:
            return statuses.add(404)
        spec = current or Vm(None, (), (), (), (), revision, revision)
        if write["tenant"] and any(
            get_owner(name) != write["tenant"] and name not in spec.policies for name in fields["policies"]
        ):
            statuses.add(403)
        nics = (
            tuple((nic["id"], tuple(nic["addresses"])) for nic in fields["additional_nics"])
            if "additional_nics" in fields
            else spec.nics
        )
        spec = spec._replace(
            tenant=fields.get("tenant", spec.tenant),
            nics=nics,
            **{name: tuple(fields[name]) for name in ("policies", "operator_policies", "addresses") if name in fields},
        )
        if spec != current:
            state["vm", vm] = spec._replace(version=revision)

    if collection == "bulk":
        if any(
            old.get(("policy", item["id"]), EMPTY).version != item["version"]
            for item in body.get("expected_policies", [])
        ):
            statuses.add(412)
        if any(get_vm_version(old, item["id"]) != item["version"] for item in body.get("expected_vms", [])):
            statuses.add(412)
        for item in body.get("address_sets", []):
            store_content(("set", item["id"]), frozenset(item["addresses"]))
        for item in body.get("policies", []):
            store_content(("policy", item["id"]), parse_rules(item["rules"]))
        for item in body.get("vms", []):
            edit_vm(item["id"], item, True)
        for item in body.get("vm_patches", []):
            edit_vm(item["id"], item["patch"], False)
    elif collection == "fleet-policies":
        if tuple(body["policies"]) != old["fleet"].content:
            state["fleet"] = Value(tuple(body["policies"]), revision)
    elif collection == "vms" and not suffix and method != "DELETE":
        edit_vm(name, body, method == "PUT")
    elif method == "PUT":
        store_content(key, parse_rules(body["rules"]) if collection == "policies" else frozenset(body["addresses"]))
    elif key not in old:
        statuses.add(404)
    elif method == "DELETE":
        del state[key]
    elif suffix == "rollback":
        target = next((record for record in old[key].list_history() if record.version == body["version"]), None)
        store_content(key, target.content) if target else statuses.add(404)
    elif collection != "vms":
        content, removed = old[key].content, set(body.get("remove", []))
        if (
            not removed <= set(content)
            or collection == "policies"
            and any(rule["id"] in content and rule["id"] not in removed for rule in body.get("add", []))
        ):
            statuses.update([422, 409])
        elif collection == "policies":
            store_content(
                key,
                {
                    **{name: rule for name, rule in content.items() if name not in removed},
                    **parse_rules(body.get("add", [])),
                },
            )
        else:
            store_content(key, content - removed | set(body["add"] if "add" in body else []))
    specs = [value for value in state.values() if isinstance(value, Vm)]
    required = {
        ("policy", name)
        for name in sum((spec.policies + spec.operator_policies for spec in specs), state["fleet"].content)
    }
    required |= {
        ("policy" if kind == "group" else kind, name)
        for value in state.values()
        if isinstance(value, Record)
        for kind, name in value.references
    }
    if not required <= state.keys():
        statuses.add(409 if method == "DELETE" else 422)
    if write["tenant"] and collection == "address-sets":
        operator_policies = sum((spec.operator_policies for spec in specs), state["fleet"].content)
        if any(key in state["policy", name].references for name in operator_policies):
            statuses.add(403)
    if statuses:
        raise Refusal(statuses)
    groups = collections.defaultdict(set, {key: set() for key in state if key[0] == "group"})
    for spec in specs:
        for name in spec.policies + spec.operator_policies:
            groups["group", name, spec.tenant].update(spec.addresses, *[addresses for _, addresses in spec.nics])
    state.update(
        {
            key: Value(members, revision)
            for key, members in groups.items()
            if members != state.get(key, Value(set(), 0)).content
        }
    )
    return state, old.get(key, EMPTY).version


# ---------------------------------------------------------------- judge


RESTORE_STEP_PATHS = ("/v1/cluster/witness-sets/", "/v1/suspended-tokens/")
CONNECTION_REVOKED = 5
# A suspension lasts one maximum lease, which is at least this long.
MIN_SUSPENSION_DURATION = 5


class Judge:
    def __init__(self, record):
        self.record, self.violations, self.counts = record, collections.defaultdict(list), collections.Counter()
        self.origin = record["writes"][0]["attempts"][0]["sent"]

    def report(self, kind, moment, text):
        faults = [
            f"{fault['kind']}{fault['nodes']}@{fault['start'] - self.origin:.1f}-{fault['end'] - self.origin:.1f}"
            for fault in self.record["faults"]
            if fault["start"] <= moment <= fault["end"] + 3
        ]
        self.violations[kind].append(f"t={moment - self.origin:.3f} {text} faults={faults}")

    def describe_write(self, write):
        attempts = [
            (
                round(item["sent"] - self.origin, 3),
                round(item["received"] - self.origin, 3),
                item["status"],
                item["reply"].get("revision") or item["reply"].get("type", "")[22:],
            )
            for item in write["attempts"]
        ]
        return f"{write['author']} {write['key']} {write['method']} {write['path']} if_match={write['if_match']} {write['body_start'][:90]} {attempts[-5:]}"

    def is_restore_step(self, audit_record):
        """With the token that a restore issues, the driver only attests the restore and approves the other tokens."""
        authors = [f"operator-{restore['history']}" for restore in self.record["restores"]]
        return audit_record["author"] in authors and audit_record["path"].startswith(RESTORE_STEP_PATHS)

    def replay_writes(self):
        audit, self.effective = {}, {}
        records = [item for _, item in sorted(self.record["audit"].items())]
        for earlier, later in zip(records, records[1:], strict=False):
            if later["revision"] < earlier["revision"]:
                self.report("Audit: audit order", self.origin, f"{earlier} {later}")
        for item in records:
            if (
                item["author"].split("-")[0] in ("tenant", "operator", "orchestrator")
                and "-" in item["author"]
                and not self.is_restore_step(item)
                and (item["revision"] not in audit or item["body"])
            ):
                audit[item["revision"]] = item
        is_match = lambda item, write: (
            (item["author"], item["method"], item["path"], item["body"])
            == (write["author"], write["method"], write["path"], write["body_start"])
        )
        writes = [write for write in self.record["writes"] if write["attempts"]]
        commits = sorted(
            (attempt["received"], attempt["reply"].get("revision", 0))
            for write in writes
            for attempt in write["attempts"]
        )
        commit_times, commit_revisions = (
            [moment for moment, _ in commits],
            [0, *itertools.accumulate((revision for _, revision in commits), max)],
        )
        for write in writes:
            write["sent"] = write["attempts"][0]["sent"]
            revisions = {
                attempt["reply"]["revision"] for attempt in write["attempts"] if "revision" in attempt["reply"]
            }
            if len(revisions) > 1:
                self.report("Durability: one key, two revisions", write["sent"], self.describe_write(write))
            write["revision"] = max(revisions, default=None)
            # A no-op answers with the revision of an earlier write, which can be an identical one that had no answer.
            is_new = (write["revision"] or 0) > commit_revisions[bisect.bisect_left(commit_times, write["sent"])]
            if (
                is_new
                and write["revision"] in audit
                and write["revision"] not in self.effective
                and is_match(audit[write["revision"]], write)
            ):
                self.effective[write["revision"]] = write
        for revision in audit.keys() - self.effective.keys():
            candidates = [
                write
                for write in writes
                if is_match(audit[revision], write) and self.effective.get(write["revision"]) is not write
            ]
            later_time = min(
                [
                    attempt["received"]
                    for other, write in self.effective.items()
                    if other > revision
                    for attempt in write["attempts"]
                    if "revision" in attempt["reply"]
                ],
                default=INFINITY,
            )
            candidates = [write for write in candidates if write["sent"] < later_time]
            if not candidates:
                self.report("Audit: record without a request", self.origin, audit[revision])
                continue
            is_unknown = lambda write: (
                not write["revision"]
                and (write["attempts"][-1]["status"] == 0 or write["attempts"][-1]["reply"].get("state") == "unknown")
            )
            write = self.effective[revision] = (
                [
                    write
                    for write in candidates
                    if is_unknown(write) and write["attempts"][-1]["received"] > later_time - 15
                ]
                or candidates
            )[-1]
            if not is_unknown(write):
                kind = (
                    "note NA1 a refused write committed"
                    if len(write["attempts"]) > 1
                    else "Durability: the only attempt was refused or answered otherwise, and committed"
                )
                self.report(kind, write["sent"], f"{revision} {self.describe_write(write)}")
            write["revision"] = revision
        self.revisions, self.states, self.changes = [0], [{"fleet": EMPTY}], collections.defaultdict(list)
        restores = {restore["history"]: restore for restore in self.record["restores"]}
        for revision in sorted([*self.effective, *restores]):
            old = self.states[-1]
            if revision in restores:
                state = {
                    key: value._replace(version=revision) if isinstance(value, Vm) else value
                    for key, value in self.get_state(restores[revision]["backup_revision"]).items()
                }
            else:
                write = self.effective[revision]
                try:
                    state, _ = apply_write(old, write, revision)
                except Refusal as refusal:
                    self.report(
                        "API: accepted, expected a refusal", write["sent"], f"{refusal} {self.describe_write(write)}"
                    )
                    state = old
            for key in old.keys() | state.keys():
                if old.get(key) is not state.get(key):
                    self.changes[key].append(revision)
            self.revisions.append(revision)
            self.states.append(state)
        answers = [attempt for write in writes for attempt in write["attempts"]] + [
            read for read in self.record["reads"] if "/changes/" in read["path"]
        ]
        self.acknowledged = {}
        for answer in answers:
            if answer["status"] == 200:
                self.acknowledged[answer["reply"]["revision"]] = min(
                    answer["received"], self.acknowledged.get(answer["reply"]["revision"], INFINITY)
                )
        self.group_acknowledgements, removals = {}, collections.defaultdict(list)
        list_addresses = lambda spec: (
            set(spec.addresses).union(*[addresses for _, addresses in spec.nics]) if spec else set()
        )
        for revision, old, new in zip(self.revisions[1:], self.states, self.states[1:], strict=False):
            changed = [key for key in old.keys() | new.keys() if old.get(key) is not new.get(key)]
            for key in changed:
                if key[0] == "vm" and revision in self.acknowledged:
                    for address in (
                        list_addresses(new[key]) - list_addresses(old.get(key))
                        if key in new
                        else list_addresses(old[key])
                    ):
                        for removal in removals[address][-30:]:
                            self.group_acknowledgements[removal] = min(
                                self.acknowledged[revision], self.group_acknowledgements.get(removal, INFINITY)
                            )
            for key in changed:
                for address in (
                    old[key].content - new[key].content if key[0] == "group" and key in old and key in new else ()
                ):
                    removals[address].append((key, revision))
        known = [
            (item["received"], item["reply"].get("revision") or item["reply"].get("version") or 0)
            for item in answers + self.record["reads"]
        ]
        known = sorted(known + [(restore["start"], restore["history"]) for restore in restores.values()])
        self.known_times, self.known_revisions = (
            [moment for moment, _ in known],
            list(itertools.accumulate((revision for _, revision in known), max)),
        )
        send_times = [
            self.effective[revision]["sent"]
            if revision in self.effective
            else restores[revision]["start"]
            if revision
            else 0
            for revision in self.revisions
        ]
        self.earliest_send_times = list(itertools.accumulate(reversed(send_times), min))[::-1]
        self.counts.update(
            writes=len(writes), effective_writes=len(self.effective), acknowledgements=len(self.acknowledged)
        )
        return writes

    def get_state(self, revision):
        return self.states[bisect.bisect_right(self.revisions, revision) - 1]

    def list_possible_states(self, sent, received):
        index = bisect.bisect_left(self.known_times, sent)
        first = bisect.bisect_right(self.revisions, self.known_revisions[index - 1] if index else 0) - 1
        return self.states[first : max(first + 1, bisect.bisect_right(self.earliest_send_times, received))]

    def is_term_constant(self, start, end):
        """Returns whether the last status before `start` and the first one after `end` have the same term."""
        earlier = [sample["term"] for sample in self.record["terms"] if sample["received"] < start]
        later = [sample["term"] for sample in self.record["terms"] if sample["sent"] > end]
        return bool(earlier and later) and earlier[-1] == later[0]

    def judge_revoked_placement(self, write, attempt, code):
        if code == "superseded":
            if any(other["status"] == 200 and other["received"] < attempt["sent"] for other in write["attempts"]):
                self.report("Durability: superseded after 200", attempt["sent"], self.describe_write(write))
        # A write that changes nothing has the revision, and so the term, of an earlier one.
        elif self.is_term_constant(
            min(write["sent"], self.effective.get(write["revision"], write)["sent"]), attempt["received"]
        ):
            self.report("Durability: outcome-unknown without an election", attempt["sent"], self.describe_write(write))

    def judge_writes(self, writes):
        by_key = {write["key"]: write for write in writes}
        for write in writes:
            is_effective, is_placement = (
                self.effective.get(write["revision"]) is write,
                "/place" in write["path"] or "/migration" in write["path"],
            )
            if is_effective and write["revision"] <= (
                self.known_revisions[index - 1] if (index := bisect.bisect_left(self.known_times, write["sent"])) else 0
            ):
                if write["method"] != "DELETE":
                    self.report(
                        "Linearizability: commit order against real time", write["sent"], self.describe_write(write)
                    )
            if write["revision"] and (predecessor := by_key.get(write["predecessor"])):
                self.counts["pipelined_writes"] += 1
                if not predecessor["revision"] or is_effective and predecessor["revision"] >= write["revision"]:
                    self.report(
                        "API: committed without its predecessor",
                        write["sent"],
                        f"{self.describe_write(write)} AFTER {self.describe_write(predecessor)}",
                    )
            committed_time = min(
                [attempt["received"] for attempt in write["attempts"] if "revision" in attempt["reply"]],
                default=INFINITY,
            )
            for attempt in write["attempts"]:
                status, code = attempt["status"], attempt["reply"].get("type", "")[22:]
                self.counts[f"status {status} {code}"] += 1
                if status in (400, 401, 500):
                    self.report(
                        f"unexpected {status}", attempt["sent"], f"{attempt['reply']} {self.describe_write(write)}"
                    )
                if code in ("superseded", "outcome-unknown"):
                    self.judge_revoked_placement(write, attempt, code)
                    continue
                if status not in (403, 404, 409, 412, 422, 424) or code == "fence-pending":
                    continue
                if attempt["sent"] > committed_time:
                    self.report(
                        "Durability: refused after it was committed", attempt["sent"], self.describe_write(write)
                    )
                elif write["revision"]:
                    if status != 424:
                        self.report(
                            "note NA1 refused, and another attempt committed",
                            attempt["sent"],
                            self.describe_write(write),
                        )
                elif (
                    status != 424
                    and not is_placement
                    and code not in ("already-placed", "unknown-version", "migration-in-progress")
                ):
                    # A recorded refusal was decided during an earlier attempt, whose reply may have been a timeout.
                    is_recorded = "an earlier attempt with this idempotency key" in attempt["reply"]["detail"]
                    if not any(
                        status in self.get_outcome(state, write)
                        for state in self.list_possible_states(
                            (write if is_recorded else attempt)["sent"], attempt["received"]
                        )
                    ):
                        self.report(
                            "Durability: refusal that no state explains",
                            attempt["sent"],
                            f"{attempt['reply']['detail']} {self.describe_write(write)}",
                        )
                if status == 424 and any(
                    "revision" in item["reply"] and item["received"] < attempt["sent"]
                    for item in by_key[write["predecessor"]]["attempts"]
                ):
                    self.report(
                        "API: 424 after the predecessor succeeded",
                        attempt["sent"],
                        self.describe_write(by_key[write["predecessor"]]),
                    )
            for attempt in write["attempts"]:
                self.record_implied_acknowledgement(write, attempt)
            if write["revision"] and not is_effective and not is_placement and write["method"] != "DELETE":
                self.counts["no_ops"] += 1
                expected = lambda state: (
                    {("no-op", write["revision"])}
                    | (
                        {
                            ("no-op", version)
                            for _, version in [
                                outcome for outcome in self.get_outcome(state, write) if isinstance(outcome, tuple)
                            ]
                        }
                        if self.record["restores"]
                        else set()
                    )
                )
                if not any(
                    self.get_outcome(state, write) & expected(state)
                    for state in self.list_possible_states(write["sent"], committed_time)
                ):
                    self.report(
                        "Durability: answered as committed, but neither audited nor a no-op",
                        write["sent"],
                        self.describe_write(write),
                    )

    def record_implied_acknowledgement(self, write, attempt):
        """A 404 to a DELETE acknowledges the earlier deletion, and a 422 to a waiting patch the version that it does not fit."""
        parts = write["path"].split("/")
        is_deleted = write["method"] == "DELETE" and attempt["status"] == 404
        if (
            is_deleted
            or attempt["reply"].get("type", "").endswith("invalid-patch")
            and "wait=false" not in attempt["query"]
        ):
            key = {"policies": "policy", "address-sets": "set", "vms": "vm"}[parts[2]], parts[3]
            index = bisect.bisect_left(self.known_times, attempt["sent"])
            position = bisect.bisect_right(self.changes[key], self.known_revisions[index - 1] if index else 0)
            values = {id(state.get(key)) for state in self.list_possible_states(attempt["sent"], attempt["received"])}
            if (
                position
                and len(values) == 1
                and (revision := self.changes[key][position - 1]) in self.effective
                and self.effective[revision]["path"] != "/v1/bulk"
            ):
                self.counts["implied_acknowledgements"] += 1
                self.acknowledged[revision] = min(attempt["received"], self.acknowledged.get(revision, INFINITY))

    def get_outcome(self, state, write):
        try:
            new_state, version = apply_write(state, write, -1)
        except Refusal as refusal:
            return refusal.args[0]
        return {("no-op", max(version, 1))} if all(new_state.get(key) is state.get(key) for key in new_state) else set()

    def judge_reads(self):
        for read in self.record["reads"]:
            path, _, query = read["path"].partition("?")
            _, _, collection, name, suffix = (path.split("/") + [None, None])[:5]
            query, reply = dict(pair.split("=") for pair in query.split("&") if pair), read["reply"]
            if read["status"] not in (200, 404) or collection == "changes":
                if collection == "changes" and read["status"] == 404:
                    self.report("API: a committed revision does not exist", read["sent"], read)
                continue

            def is_explained(state):
                if collection == "fleet-policies":
                    return state["fleet"] == (tuple(reply["policies"]), reply["version"])
                if collection == "vms" and not name:
                    return [item["id"] for item in reply["items"]] == sorted(
                        key[1]
                        for key, spec in state.items()
                        if key[0] == "vm" and spec.tenant == query["tenant"] and query["policy"] in spec.policies
                    )
                value = state.get(({"policies": "policy", "address-sets": "set", "vms": "vm"}[collection], name))
                if value and collection == "vms" and read["tenant"] not in (None, value.tenant):
                    value = None
                if value and "version" in query:
                    history = list(itertools.islice(value.list_history(), 33))
                    value = next((record for record in history if record.version == int(query["version"])), None)
                    if read["status"] == 404 and value not in history[:2]:
                        return True
                if not value or read["status"] == 404:
                    return not value and read["status"] == 404
                if suffix == "history":
                    rows = [
                        (row["version"], row.get("rule_count", row.get("address_count"))) for row in reply["versions"]
                    ]
                    return rows == [
                        (record.version, len(record.content))
                        for record in itertools.islice(value.list_history(), len(rows))
                    ]
                if suffix == "explain":
                    action = select_action(state, name, "ingress", query["source"], int(query["destination_port"]))
                    # `judge_closed_explanations` checks `port_state`. The reason still gives the verdict of the rules.
                    is_closed = reply.get("port_state") in ("gate_closed", "lease_expired")
                    is_allowed = reply["verdict"] == "forward" or is_closed and "allows the packet" in reply["reason"]
                    if reply["drop_reason"] == "connection_revoked":
                        reverse_action = select_action(
                            state, name, "egress", query["source"], int(query["source_port"])
                        )
                        is_allowed = self.is_dropped_by_restore(
                            name, reply["epoch"], read["sent"], read["received"], reverse_action
                        )
                        if not is_allowed:
                            return False
                    return get_vm_version(state, name) == reply["version"] and is_allowed == (
                        action in ("allow", "allow-stateless")
                    )
                if collection == "vms":
                    nics = tuple((nic["id"], strip_length(nic["addresses"])) for nic in reply["additional_nics"])
                    return (*value[:5], get_vm_version(state, name)) == (
                        reply["tenant"],
                        tuple(reply["policies"]),
                        tuple(reply["operator_policies"]),
                        strip_length(reply["addresses"]),
                        nics,
                        reply["version"],
                    )
                content = (
                    (frozenset(value.content.values()), reply["rules"])
                    if collection == "policies"
                    else (value.content, frozenset(strip_length(reply["addresses"])))
                )
                return value.version == reply["version"] and content[0] == content[1]

            self.counts["reads"] += 1
            if not any(map(is_explained, self.list_possible_states(read["sent"], read["received"]))):
                self.report(
                    "Linearizability: read that no state explains",
                    read["sent"],
                    f"{read['path']} {read['status']} {str(reply)[:300]}",
                )

    def list_moves(self, writes):
        """Returns for each VM the writes and releases that change its grants, in the order of sending."""
        moves = collections.defaultdict(list)
        for write in writes:
            parts, body = write["path"].split("/"), write["body"] or {}
            if parts[2] == "bulk":
                items = [(item["id"], "bulk", item["host"]) for item in body.get("vms", []) if "host" in item]
            elif parts[2] == "vms" and (len(parts) > 4 or write["method"] == "DELETE"):
                items = [(parts[3], parts[-1] if len(parts) > 4 else "delete", body.get("host") or body.get("target"))]
            else:
                items = []
            for vm, kind, host in items:
                if write["revision"]:
                    epoch = next(
                        (attempt["reply"]["epoch"] for attempt in write["attempts"] if attempt["reply"].get("epoch")),
                        write["revision"],
                    )
                    opened = min(
                        [attempt["received"] for attempt in write["attempts"] if attempt["status"] == 200],
                        default=INFINITY,
                    )
                    moves[vm].append(
                        {
                            "kind": kind,
                            "host": host,
                            "sent": write["sent"],
                            "epoch": epoch,
                            "staged_epoch": body.get("epoch"),
                            "revision": write["revision"],
                            "opened": opened,
                            "acknowledged": INFINITY
                            if kind == "migration"
                            else self.acknowledged.get(write["revision"], INFINITY),
                        }
                    )
        for release in self.record["releases"]:
            if release.get("status") != 409:
                moves[release["vm"]].append(
                    {
                        **release,
                        "kind": "release",
                        "staged_epoch": release["epoch"],
                        "opened": INFINITY,
                        "acknowledged": INFINITY,
                    }
                )
        return {vm: sorted(items, key=lambda move: move["sent"]) for vm, items in moves.items()}

    def find_outage_end(self, fault):
        """Returns when the store first accepted a write after `fault` had stopped its majority, or else the fault's end.

        That is at most a suspension and two leases after the last of the faults that follow each other within that time."""
        if not fault["kind"].endswith((":stores", ":majority")):
            return fault["end"]
        if "outage_end" not in fault:
            attempts = (attempt for write in self.record["writes"] for attempt in write["attempts"])
            accepted = [item for item in attempts if item["received"] > fault["end"] and "revision" in item["reply"]]
            timeout = max(self.record["lease"], MIN_SUSPENSION_DURATION) + 2 * self.record["lease"]
            deadline = fault["end"] + timeout
            for other in self.record["faults"]:
                if other["start"] < deadline and not other["nodes"][0].startswith("host"):
                    deadline = max(deadline, other["end"] + timeout)
            fault["outage_end"] = min(deadline, min((item["received"] for item in accepted), default=fault["end"]))
        return fault["outage_end"]

    def is_excused(self, hosts, start, end):
        lease = self.record["lease"]
        for fault in self.record["faults"]:
            # Without dedicated witnesses, only a majority of the stores renews leases. A lease outlasts half of its duration.
            if not self.record["has_dedicated_witnesses"] and fault["kind"].endswith((":stores", ":majority")):
                outage_end = self.find_outage_end(fault)
                if fault["start"] + lease / 2 <= min(end, outage_end) and start <= outage_end + 2 * lease:
                    return True
            # A restarted store witness renews nothing during a suspension, so both witness sets lack a majority.
            if fault["kind"].endswith(":witnesses") and fault["start"] <= end and start <= fault["end"] + 2 * lease:
                if any(fault["start"] - lease < moment < fault["end"] + lease for moment in self.record["suspensions"]):
                    return True
            if (
                fault["start"] <= end
                and set(hosts) & set(fault["nodes"])
                and not fault["kind"].startswith(("take-over", "cut-hosts", "cut-dedicated-relays"))
            ):
                # No session opens until the store serves again.
                outages = [
                    max(other["end"] + lease, self.find_outage_end(other))
                    for other in self.record["faults"]
                    if other["start"] < fault["end"] + lease and not other["nodes"][0].startswith("host")
                ]
                if start <= max([fault["end"], *outages]) + lease:
                    return True
        return False

    def is_waiting_for_store(self, host, last_open_time, moment):
        """Whether a gate has stayed closed since its host was stopped, and the store has not served for a lease since.

        A new agent process needs the store for its session, its rules, and the grants of its staged VMs."""
        faults, lease = self.record["faults"], self.record["lease"]
        for fault in faults:
            is_stopped = host in fault["nodes"] and fault["kind"].startswith(("kill:", "stop:"))
            if is_stopped and last_open_time < fault["end"] <= moment:
                end = fault["end"]
                for other in faults:
                    if other["kind"].endswith((":stores", ":majority")) and other["start"] < end + lease:
                        end = max(end, self.find_outage_end(other))
                if moment <= end + lease:
                    return True
        return False

    def list_restore_gaps(self, vm, restore):
        def get_identity(revision):
            spec = self.get_state(revision).get(("vm", vm))
            return spec.created if spec else None

        return GapTracker(self.record, vm, restore, get_identity).list_gaps(self.moves.get(vm, []))

    def is_dropped_by_restore(self, vm, epoch, sent, received, reverse_action):
        """Within one timeout of a restore, a table with a loss drops each new flow whose reverse the rules deny."""
        if reverse_action in ("allow", "allow-stateless"):
            return False
        restore_faults = [fault for fault in self.record["faults"] if fault["kind"] == "restore:all"]
        for restore, fault in zip(self.record["restores"], restore_faults, strict=False):
            if restore["start"] < received and sent < fault["end"] + UDP_STREAM_TIMEOUT:
                if (key := (vm, restore["history"])) not in self.restore_gaps:
                    self.restore_gaps[key] = self.list_restore_gaps(vm, restore)
                gaps = [gap for gap in self.restore_gaps[key] if gap.sent < received and gap.epoch <= epoch]
                if sent < gaps[-1].expiry:
                    return True
        return False

    def judge_closed_explanations(self):
        """A healthy host's gate that is open at one epoch before and after an explanation is open during it."""
        open_intervals = {}
        for host, vm, *_, sent, received, _, epoch, _ in self.record["probes"]:
            if epoch:
                start, end = open_intervals.get((host, vm, epoch), (INFINITY, 0))
                open_intervals[host, vm, epoch] = min(start, received), max(end, sent)
        for read in self.record["reads"]:
            reply, sent, received = read["reply"], read["sent"], read["received"]
            if reply.get("port_state") in ("gate_closed", "lease_expired"):
                self.counts["explanations_of_a_closed_gate"] += 1
                host = reply["host"]
                start, end = open_intervals.get((host, read["path"].split("/")[3], reply["epoch"]), (INFINITY, 0))
                is_on_probation = any(
                    other == host and abs(moment - sent) < 15 for moment, other in self.record["probation"]
                )
                if start < sent and received < end and not (is_on_probation or self.is_excused([host], sent, received)):
                    self.report("Linearizability: open gate explained as closed", sent, f"{read['path']} {reply}")

    def judge_gaps(self, vm, probes, moves):
        """Reports a live migration in which both healthy hosts are seen closed for over 300 ms."""
        send_times = [probe[7] for probe in probes]
        for staging, decision, following in zip(moves, moves[1:], [*moves[2:], None], strict=False):
            if (
                staging["kind"] != "migration"
                or staging["opened"] > decision["sent"]
                or decision["kind"] not in ("release", "cutover")
            ):
                continue
            end = following["sent"] if following and following["kind"] != "cutover" else decision["sent"] + 15
            window = probes[bisect.bisect_left(send_times, staging["sent"]) : bisect.bisect_left(send_times, end)]
            window = list(itertools.takewhile(lambda probe: probe[10] < staging["epoch"], window))
            source = next((probe[0] for probe in window if probe[10]), None)
            closed = [
                [probe for probe in window if probe[0] == host and probe[9] == 1 and probe[7] > decision["sent"]]
                for host in (source, staging["host"])
            ]
            self.counts["live_migrations"] += 1
            if (
                all(closed)
                and (gap := closed[1][-1][7] - closed[0][0][8]) > 0.3
                and not self.is_excused([source, staging["host"]], staging["sent"], closed[1][-1][7])
            ):
                faults = [
                    fault
                    for fault in self.record["faults"]
                    if fault["start"] < closed[1][-1][7] and fault["end"] + 1 > closed[0][0][8]
                ]
                is_link_cut = any(
                    fault["kind"] == "cut-hosts:host" and fault["nodes"][0] in (source, staging["host"])
                    for fault in faults
                )
                kind = (
                    "note P6 gap with a cut handoff link"
                    if is_link_cut
                    else "P6 gap after a local release"
                    if decision["kind"] == "release"
                    else "note NB6 gap after an API cutover"
                )
                self.report(kind, closed[0][0][8], f"{vm} from {source} to {staging['host']}: {gap:.2f} s")

    def judge_stagings(self):
        """A staging needs its source's table. One that began before its source stopped may still be confirmed afterwards."""
        for staging, fault in itertools.product(self.record["stagings"], self.record["faults"]):
            if staging["source"] in fault["nodes"] and "restarted" in fault:
                is_during_stop = fault["stopped"] < staging["sent"] < fault["restarted"]
                self.counts["stagings_of_a_stopped_source"] += is_during_stop
                if is_during_stop and staging["received"] < fault["restarted"]:
                    self.report("Connections: staging confirmed without its source", staging["sent"], staging)

    def judge_probes(self):
        moves, by_vm, dependency_cache = self.moves, collections.defaultdict(list), {}
        for probe in self.record["probes"]:
            by_vm[probe[1]].append(probe)
        restore_times = [(restore["start"], restore["history"]) for restore in self.record["restores"]]
        for vm, probes in by_vm.items():
            vm_moves, epoch_hosts, flows, episodes = moves.get(vm, []), {}, {}, collections.defaultdict(list)
            move_times, tracked_flows, open_times = [move["sent"] for move in vm_moves], {}, {}
            epoch_hosts.update(
                {move["epoch"]: move["host"] for move in vm_moves if move["kind"] in ("place", "migration")}
            )
            fences = sorted((move["acknowledged"], move["epoch"]) for move in vm_moves if move["kind"] != "bulk")
            fence_times, fence_epochs = (
                [moment for moment, _ in fences],
                list(itertools.accumulate((epoch for _, epoch in fences), max)),
            )
            answered = sorted((probe for probe in probes if probe[10]), key=lambda probe: probe[8])
            answer_times = [probe[8] for probe in answered]
            seen_epochs, seen_versions = (
                list(itertools.accumulate((probe[column] for probe in answered), max)) for column in (10, 11)
            )
            for probe in probes:
                host, _, direction, remote, remote_port, local, local_port, sent, received, verdict, epoch, version = (
                    probe
                )
                self.counts["probes"] += 1
                if not epoch:
                    if verdict == 0:
                        self.report("P5 forwarded without a gate", sent, probe)
                    earlier = [
                        move
                        for move in vm_moves[: bisect.bisect_right(move_times, received or sent + 2)]
                        if move["kind"] != "migration"
                    ][-2:]
                    is_plain_abort = (
                        len(earlier) == 2 and earlier[1]["kind"] == "abort" and earlier[0]["kind"] != "release"
                    )
                    last = earlier[0] if is_plain_abort else earlier[-1] if earlier else None
                    if (
                        last
                        and not any(last["sent"] < start < sent for start, _ in restore_times)
                        and sent < self.record["final_time"]
                    ):
                        is_newest = all(
                            move.get("revision", 0) <= last.get("revision", 0)
                            or move["kind"] == "migration"
                            or move in earlier
                            and is_plain_abort
                            for move in vm_moves[: bisect.bisect_right(move_times, sent)][-6:]
                        )
                        if (
                            is_newest
                            and last["kind"] in ("place", "cutover", "abort")
                            and last["opened"] < sent
                            and epoch_hosts.get(last["epoch"]) == host
                        ):
                            is_excused = self.is_excused([host], sent, received or sent + 2)
                            if not is_excused and not self.is_waiting_for_store(host, open_times.get(host, 0), sent):
                                episodes["P6 closed gate", host, verdict, int(sent)].append(probe)
                    continue
                self.counts["probes_with_open_gate"] += 1
                open_times[host] = sent
                if epoch_hosts.setdefault(epoch, host) != host:
                    self.report("P3 epoch on the wrong host", sent, probe)
                if (index := bisect.bisect_left(fence_times, sent)) and epoch < fence_epochs[index - 1]:
                    self.report("P3 epoch after its revocation was acknowledged", sent, probe)
                if index := bisect.bisect_left(answer_times, sent):
                    if epoch < seen_epochs[index - 1]:
                        self.report("P3 older epoch after a newer one", sent, f"{probe} after {seen_epochs[index - 1]}")
                    if version < seen_versions[index - 1]:
                        self.report("P4 version stepped back", sent, f"{probe} after {seen_versions[index - 1]}")
                if (vm, version, epoch) not in dependency_cache:
                    state, stale_time, stale_key = self.get_state(version), INFINITY, None
                    if get_vm_version(state, vm) != version:
                        self.report(
                            "P2 version that no write produced",
                            sent,
                            f"{probe}; the model has {get_vm_version(state, vm)}",
                        )
                        state = None
                    for key in list_dependencies(state, vm) if state else []:
                        for revision in self.changes[key][bisect.bisect_right(self.changes[key], version) :][:200]:
                            moment = min(
                                self.acknowledged.get(revision, INFINITY),
                                self.group_acknowledgements.get((key, revision), INFINITY),
                            )
                            if moment < stale_time:
                                stale_time, stale_key = moment, (key, revision)
                    is_staged = any(move["kind"] == "migration" and move["epoch"] == epoch for move in vm_moves)
                    earliest_time = (
                        min(
                            [
                                move["sent"]
                                for move in vm_moves
                                if move.get("staged_epoch") == epoch
                                or move["kind"] == "place"
                                and move["epoch"] == epoch
                            ],
                            default=INFINITY,
                        )
                        if is_staged
                        else 0
                    )
                    dependency_cache[vm, version, epoch] = state, stale_time, stale_key, earliest_time
                state, stale_time, stale_key, earliest_time = dependency_cache[vm, version, epoch]
                if received < earliest_time:
                    self.report("P3 open before the cutover", sent, probe)
                if not state:
                    continue
                if sent > stale_time:
                    self.report(
                        "P1/P2 older than an acknowledged change",
                        sent,
                        f"{probe} lacks {stale_key}, acknowledged {sent - stale_time:.4f} s earlier: {self.describe_write(self.effective[stale_key[1]])}",
                    )
                flow_key, is_reply = (remote, remote_port, local_port), direction == INGRESS and local_port >= 45000
                action = (
                    select_action(state, vm, "egress", remote, remote_port)
                    if direction == EGRESS or is_reply
                    else select_action(state, vm, "ingress", remote, local_port)
                )
                is_own_address = local in state["vm", vm].addresses or not state["vm", vm].addresses
                if verdict == 0 and action == "allow":
                    tracked_flows[epoch, local, *flow_key] = received
                if is_reply:
                    self.counts["connection_replies"] += 1
                    opening = flows.get(flow_key)
                    if verdict == 0 and (
                        action != "allow" or not opening or opening["created"] != state["vm", vm].created
                    ):
                        self.report("Connections: reply forwarded", sent, f"{probe} action={action} opening={opening}")
                    elif (
                        verdict != 0
                        and action == "allow"
                        and opening
                        and sent - opening["sent"] < 20
                        and opening["created"] == state["vm", vm].created
                    ):
                        between = vm_moves[
                            max(0, bisect.bisect_left(move_times, opening["sent"]) - 1) : bisect.bisect_right(
                                move_times, received
                            )
                        ]
                        is_lossy = opening["epoch"] != epoch and (
                            any(move["kind"] == "place" for move in between)
                            or {"release", "abort"} <= {move["kind"] for move in between}
                        )
                        hosts = {host, opening["host"], *[epoch_hosts.get(move["epoch"]) for move in between]}
                        is_cut = any(
                            fault["kind"].startswith("cut-hosts")
                            and hosts & set(fault["nodes"])
                            and fault["start"] < sent
                            and fault["end"] + 1 > opening["sent"]
                            for fault in self.record["faults"]
                        )
                        is_restored = any(opening["sent"] < start + 10 and start < sent for start, _ in restore_times)
                        if (
                            not is_lossy
                            and not is_restored
                            and not (
                                opening["epoch"] != epoch and (is_cut or self.is_excused(hosts, opening["sent"], sent))
                            )
                            and not opening.get("is_reported")
                        ):
                            opening["is_reported"] = True
                            self.report(
                                "Connections: connection lost",
                                sent,
                                f"{probe} opening={opening} moves={[(move['kind'], round(move['sent'] - self.origin, 3)) for move in between]}",
                            )
                elif (verdict == 0) != (is_own_address and action in ("allow", "allow-stateless")):
                    reverse = (
                        ("ingress", remote, local_port) if direction == EGRESS else ("egress", remote, remote_port)
                    )
                    kind = "P5 wrongly forwarded" if verdict == 0 else "P2 wrongly dropped"
                    # A gap affects only a packet without an entry.
                    has_entry = 0 < sent - tracked_flows.get((epoch, local, *flow_key), -INFINITY) < 20
                    if (
                        verdict == CONNECTION_REVOKED
                        and not has_entry
                        and self.is_dropped_by_restore(vm, epoch, sent, received, select_action(state, vm, *reverse))
                    ):
                        kind = "note dropped by a loss after a restore"
                    self.report(kind, sent, f"{probe} action={action}")
                elif direction == EGRESS and verdict == 0 and action == "allow":
                    flows[flow_key] = {
                        "sent": sent,
                        "host": host,
                        "epoch": epoch,
                        "version": version,
                        "created": state["vm", vm].created,
                    }
            self.judge_gaps(vm, probes, vm_moves)
            for (kind, host, verdict, _), items in episodes.items():
                is_on_probation = verdict == 2 and any(
                    other == host and abs(moment - items[0][7]) < 15 for moment, other in self.record["probation"]
                )
                self.report(
                    "note NB9 probation" if is_on_probation else kind,
                    items[0][7],
                    f"{vm} on {host}: verdict {verdict} in {len(items)} probes over {items[-1][7] - items[0][7]:.3f} s",
                )
        for fault in self.record["faults"]:
            if fault["kind"] in ("partition:host", "partition:rack", "inbound:host", "outbound:host"):
                for probe in self.record["probes"]:
                    if (
                        probe[10]
                        and probe[0] in fault["nodes"]
                        and fault["start"] + self.record["lease"] + 0.2 < probe[7]
                        and probe[8] < fault["end"] - 0.2
                    ):
                        self.report("Lease: open gate one lease after a partition", probe[7], probe)

    def judge_latency(self, writes):
        """A request may be slow during a fault, during the suspension after it, and for two leases after those."""
        lease = self.record["lease"]
        for write in writes:
            for attempt in write["attempts"]:
                start, end = attempt["sent"], attempt["received"]
                if end - start > 2 and end < INFINITY:
                    faults = [
                        fault
                        for fault in self.record["faults"]
                        if fault["start"] < end and start < fault["end"] + lease
                    ]
                    is_placement = "/place" in write["path"] or "/migration" in write["path"]
                    if not faults and not any(start - lease < moment < end for moment in self.record["suspensions"]):
                        self.report("Progress: over 2 s without a fault", start, self.describe_write(write))
                    elif (
                        end
                        > max(
                            [
                                start,
                                *[fault["end"] for fault in faults],
                                *[moment for moment in self.record["suspensions"] if moment < end],
                            ]
                        )
                        + lease
                    ):
                        self.report(
                            "Recovery: answered over one lease after the last fault", start, self.describe_write(write)
                        )
                    elif (
                        len(faults) == 1
                        and faults[0]["nodes"][0].startswith("host")
                        and end - start > 1.5 * lease + 1
                        and not is_placement
                    ):
                        self.report(
                            "note Progress: one host fault delayed a change by over 1.5 leases",
                            start,
                            self.describe_write(write),
                        )

    def judge_record(self):
        writes = self.replay_writes()
        self.judge_writes(writes)
        self.moves, self.restore_gaps = self.list_moves(writes), {}
        self.judge_reads()
        self.judge_closed_explanations()
        self.judge_latency(writes)
        self.judge_probes()
        self.judge_stagings()
        for error in self.record["errors"]:
            self.report("Recovery: recovery", self.origin, error)
        print(
            "faults:",
            dict(collections.Counter(fault["kind"] for fault in self.record["faults"])),
            "\ncounts:",
            dict(sorted(self.counts.items())),
        )
        for kind, items in sorted(self.violations.items()):
            print(
                f"== {kind}: {len(items)}",
                *[item[:700] for item in items[: 1 if kind.startswith("note") else 4]],
                sep="\n   ",
            )
        return "; ".join(
            f"{kind} ({len(items)})" for kind, items in self.violations.items() if not kind.startswith("note")
        )


ALL_FAULTS = (
    "kill:leader,pause:leader,partition:leader,inbound:leader,outbound:leader,transfer:leader,stop:leader,kill:follower,empty-disk:follower,"
    "cut-dedicated-relays:leader,kill:stores,power-loss:majority,power-loss:stores,kill:relay,pause:relay,kill:relays,pause:relays,kill:witness,"
    "kill:witnesses,pause:witnesses,kill:host,stop:host,pause:host,partition:host,partition:rack,inbound:host,outbound:host,cut-relays:host,"
    "stutter:host,stutter:leader,stutter:relays,cut-hosts:host,cut-dedicated-relays:host,take-over:host,take-over:host,take-over:host"
)


def find_violation():
    parser = argparse.ArgumentParser(description=__doc__)
    for flag, default in [
        ("seed", 1),
        ("duration", 60),
        ("hosts", 6),
        ("vms", 20),
        ("lease-ms", 3000),
        ("rate", 1.0),
        ("scale", 1),
        ("flood", 0),
        ("keyless-rate", 0.3),
        ("stores", 3),
        ("relays", 2),
        ("witnesses", 3),
        ("no-wait-weight", 2),
        ("racing-orchestrators", 0),
        ("hedge-rate", 0.1),
        ("faults", ALL_FAULTS),
        ("directory", ""),
        ("judge", ""),
    ]:
        parser.add_argument(f"--{flag}", type=type(default), default=default)
    for flag in ("restore", "control"):
        parser.add_argument(f"--{flag}", action="store_true")
    options = parser.parse_args()
    if options.judge:
        with open(options.judge, "rb") as history_file:
            return list(filter(None, [Judge(pickle.load(history_file)).judge_record()]))
    options.faults = "" if IS_CONTROL else options.faults
    with Cluster(
        store_count=options.stores,
        relay_count=options.relays,
        host_count=options.hosts,
        witness_count=options.witnesses,
        lease_ms=options.lease_ms,
        directory=options.directory or None,
        store_flags=["--snapshot-threshold-bytes", "8000000"],
        has_runtime_directories=True,
    ) as cluster:
        load = Load(cluster, options)
        asyncio.run(load.run_load())
        load.record["sessions"] = {host: read_sessions(cluster.directory / f"{host}.log") for host in cluster.hosts}
        if options.directory:
            with open(cluster.directory / "history.pickle", "wb") as history_file:
                pickle.dump(load.record, history_file)
    return list(filter(None, [Judge(load.record).judge_record()]))


if __name__ == "__main__":
    run_case(find_violation)
