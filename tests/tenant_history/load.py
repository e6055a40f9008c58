"""Runs the clients and the faults, phase by phase."""

import asyncio
import itertools

from driver.frames import INGRESS
from driver.probes import build_udp_probe
from driver.waiting import read_clock
from tenant_history.client import RecordingClient
from tenant_history.faults import FaultInjector
from tenant_history.generator import WriteGenerator
from tenant_history.objects import (
    INGRESS_PORTS,
    OPERATOR_POLICIES,
    OPERATOR_SETS,
    REMOTE_ADDRESSES,
    TENANTS,
    get_vm_address,
    list_policies,
    list_sets,
)
from tenant_history.probes import ProbeSender
from tenant_history.state import LoadState


class Load:
    def __init__(self, cluster, options):
        self.state = LoadState(cluster, options)
        self.random, self.probes = self.state.random, ProbeSender(self.state)
        self.client, self.generator = RecordingClient(self.state, self.probes), WriteGenerator(self.state)
        self.faults = FaultInjector(cluster, options, self.state.record)
        self.is_running, self.is_paused, self.active_count, self.audit_sequence = True, False, 0, 0

    async def send_writes(self, caller):
        if self.random.random() < 0.15:
            writes = [
                write for write in (self.generator.build_write(caller) for _ in range(4)) if write[1] != "/v1/bulk"
            ]
            keys = [f"k{next(self.state.counter)}" for _ in writes]
            await asyncio.gather(
                *[
                    self.client.write_path(caller, *write, key=key, predecessor=predecessor)
                    for write, key, predecessor in zip(writes, keys, [None, *keys], strict=False)
                ]
            )
            return
        method, path, body = self.generator.build_write(caller)
        if_match = None
        if path != "/v1/bulk" and self.random.random() < 0.2:
            if_match = (await self.client.read_path(caller, path.removesuffix("/rollback")))[1].get("version", 0)
        await self.client.write_path(
            caller, method, path, body, if_match, has_key=self.random.random() >= self.state.options.keyless_rate
        )

    async def send_read(self, caller):
        choose, tenant = self.random.choice, caller["tenant"] or self.state.choose_skewed(TENANTS)
        record_path = choose(
            [
                f"/v1/policies/{self.state.choose_skewed(list_policies(tenant))}",
                f"/v1/address-sets/{choose(list_sets(tenant))}",
            ]
        )
        vm = choose(self.state.vms)
        query = f"direction=ingress&protocol=udp&source={choose(REMOTE_ADDRESSES)}&destination={get_vm_address(vm)}&source_port=4001&destination_port={choose(INGRESS_PORTS)}"
        await self.client.read_path(
            caller,
            choose(
                [
                    record_path,
                    f"{record_path}?version={choose(self.state.versions[record_path])}",
                    f"{record_path}/history",
                    f"/v1/vms/{vm}",
                    f"/v1/vms/{vm}/explain?{query}",
                    f"/v1/vms?tenant={tenant}&policy={choose(list_policies(tenant))}",
                ]
            ),
        )

    async def move_vm(self, caller, vm):
        path, choose = f"/v1/vms/{vm}", self.random.choice
        status, view = await self.client.read_path(caller, path)
        host, draw = (
            self.state.choose_skewed([host for host in self.state.cluster.hosts if host != view.get("host")]),
            self.random.random(),
        )

        async def finish_migration(epoch, source, target):
            if self.random.random() < 0.5:
                release = {"vm": vm, "epoch": epoch, "source": source, "target": target, "sent": read_clock()}
                self.state.record["releases"].append(release)
                release["status"] = await asyncio.to_thread(
                    self.state.cluster.call_agent, source, "POST", f"{path}/release", {"epoch": epoch}
                )
                release["received"] = read_clock()
                self.probes.probe_burst(path)
                await asyncio.sleep(choose([0, 0.05, 0.6]))
            decision = choose(["cutover"] * 3 + ["abort"])
            if decision == "abort":
                self.state.vm_hosts[vm].append(source)
            await self.client.write_path(
                caller, "POST", f"{path}/migration/{decision}", {"epoch": epoch}, must_wait=self.random.random() < 0.9
            )

        if status == 404 and draw < 0.5:
            self.state.vm_hosts[vm].append(host)
            await self.client.write_path(
                caller,
                "POST",
                "/v1/bulk",
                {"vms": [{"id": vm, "host": host, **self.generator.build_vm_fields(vm, "orchestrator", True)}]},
            )
        elif status == 404:
            await self.client.write_path(
                caller,
                "PUT",
                path,
                self.generator.build_vm_fields(vm, "orchestrator", True),
                if_match=choose([None, 0]),
            )
        elif status != 200:
            return
        elif view.get("migration"):
            await finish_migration(view["migration"]["epoch"], view["migration"]["source"], view["migration"]["target"])
        elif view.get("recovered_migration_epoch") and (migration := view.get("current_migration")):
            await finish_migration(migration["epoch"], migration["source"], migration["target"])
        elif not view.get("host") or draw < 0.12:
            self.state.vm_hosts[vm].append(host)
            await self.client.write_path(
                caller,
                "POST",
                f"{path}/place",
                {"host": host, "expected_epoch": view["latest_epoch"]},
                must_wait=self.random.random() < 0.8,
            )
        elif draw < 0.22:
            await self.client.write_path(caller, "DELETE", path)
        else:
            self.state.vm_hosts[vm].append(host)
            staging = {"vm": vm, "source": view["host"], "sent": read_clock()}
            status, reply = await self.client.write_path(
                caller, "POST", f"{path}/migration", {"target": host}, must_wait=True
            )
            if status == 200:
                self.state.record["stagings"].append({**staging, "received": read_clock()})
            await asyncio.sleep(choose([0, 0.1, 0.5, 1.5]))
            if status == 200:
                await finish_migration(reply["epoch"], view["host"], host)

    async def run_worker(self, action, mean_delay):
        while self.is_running:
            if not self.is_paused:
                self.active_count += 1
                await action()
                self.active_count -= 1
            await asyncio.sleep(self.random.expovariate(1 / mean_delay) / self.state.options.rate)

    async def read_audit(self):
        while True:
            status, page = await self.client.send_request(
                "GET", f"/v1/audit?after={self.audit_sequence}", b"", self.state.cluster.token, timeout=3
            )
            if status != 200:
                return False
            self.state.record["audit"].update((item["sequence"], item) for item in page["items"])
            self.audit_sequence = page["next"]
            if not page["has_more"]:
                return True

    async def monitor_cluster(self):
        await self.read_audit()
        sent = read_clock()
        status, reply = await self.client.send_request("GET", "/v1/cluster", b"", self.state.cluster.token, timeout=1)
        if reply.get("leader"):
            self.state.record["terms"].append({"sent": sent, "received": read_clock(), "term": reply["term"]})
        self.state.record["probation"] += [
            (read_clock(), host) for host in reply.get("lease", {}).get("probation_hosts", [])
        ]

    async def sample_suspensions(self):
        """Runs apart from `monitor_cluster`, whose read of the audit trail blocks for seconds during a suspension."""
        stores = itertools.cycle(self.state.cluster.stores)
        while self.is_running:
            sent = read_clock()
            _, reply = await self.client.send_request(
                "GET", "/v1/cluster", b"", self.state.cluster.token, timeout=1, store=next(stores)
            )
            self.state.record["suspensions"] += [sent] * bool(
                reply.get("suspension") or ":history-" in reply.get("type", "")
            )
            await asyncio.sleep(0.25)

    async def run_phase(self, duration):
        kinds, blocked_links = (
            [kind for kind in self.state.options.faults.split(",") if kind],
            {"host": [], "control": []},
        )
        host_kinds = [kind for kind in kinds if kind.endswith((":host", ":rack"))]
        tracks = [("host", host_kinds), ("control", [kind for kind in kinds if kind not in host_kinds])]
        deadline = read_clock() + duration
        await asyncio.gather(
            asyncio.sleep(duration),
            *[
                asyncio.to_thread(self.faults.run_faults, kinds, track, blocked_links, deadline)
                for track, kinds in tracks
            ],
        )

    async def drain_workers(self):
        self.is_paused = True
        while self.active_count or not await self.read_audit():
            await asyncio.sleep(0.1)

    async def run_load(self):
        cluster, callers = self.state.cluster, []
        transport, _ = await asyncio.get_running_loop().create_datagram_endpoint(
            lambda: self.probes, local_addr=("127.9.0.1", 0)
        )
        transport.get_extra_info("socket").setsockopt(1, 33, 1 << 24)  # SO_RCVBUFFORCE
        roles = (
            [("tenant", "t0")] * 4
            + [("tenant", "t1")] * 2
            + [("tenant", "t2")]
            + [("operator", None)] * 3
            + [("orchestrator", None)] * 2
        )
        for role, tenant in roles + [("orchestrator", None)] * len(self.state.vms):
            name = f"{role}-{len(callers)}"
            callers.append(
                {"name": name, "role": role, "tenant": tenant, "token": cluster.create_token(name, role, tenant)}
            )
        operator = callers[7]
        await self.client.write_path(
            operator,
            "POST",
            "/v1/bulk",
            {
                "address_sets": [
                    {"id": name, "addresses": self.generator.build_addresses(name)}
                    for name in OPERATOR_SETS + sum(map(list_sets, TENANTS), [])
                ],
                "policies": [
                    {"id": name, "rules": self.generator.build_rules(name)}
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
            for index, (caller, vm) in enumerate(zip(callers[len(roles) :], self.state.vms, strict=False))
        ]
        actions += [
            (lambda: self.move_vm(callers[10], self.state.choose_skewed(self.state.vms)), 0.2)
        ] * self.state.options.racing_orchestrators
        tasks = [
            asyncio.create_task(self.run_worker(*action)) for action in actions + [(self.monitor_cluster, 0.5)]
        ] + [asyncio.create_task(self.probes.run_probes()), asyncio.create_task(self.sample_suspensions())]
        await asyncio.sleep(2)
        if self.state.options.restore:
            await asyncio.sleep(3)
            await asyncio.to_thread(cluster.run_client, "cluster", "backup", cluster.directory / "backup")
            await self.run_phase(self.state.options.duration / 2)
            await self.drain_workers()
            await asyncio.to_thread(self.faults.restore_backup, cluster.directory / "backup")
            self.is_paused = False
        await self.run_phase(self.state.options.duration / (1 + self.state.options.restore))
        await self.drain_workers()
        await asyncio.to_thread(cluster.wait_until_ready, timeout=60)
        self.state.record["final_time"] = read_clock()
        for path in [f"/v1/policies/{name}" for name in OPERATOR_POLICIES + sum(map(list_policies, TENANTS), [])] + [
            f"/v1/address-sets/{name}" for name in OPERATOR_SETS + sum(map(list_sets, TENANTS), [])
        ]:
            await self.client.read_path(operator, path)
        for vm in self.state.vms:
            view = (await self.client.read_path(operator, f"/v1/vms/{vm}"))[1]
            if view.get("host") and not view.get("migration"):
                result = cluster.exchange_probe(
                    view["host"], build_udp_probe(1, vm, INGRESS, "203.0.113.1", 4000, get_vm_address(vm), 1000)
                )
                if result[1:] != (view["epoch"], view["version"]):
                    self.state.record["errors"].append(
                        f"after the load, {vm} shows {result} on its host, and the store has {view}"
                    )
        if changes := (await self.client.read_path(operator, "/v1/changes"))[1].get("items"):
            self.state.record["errors"].append(f"changes still wait after the load: {changes[:3]}")
        for task in tasks:
            if task.done():
                task.result()
            task.cancel()
