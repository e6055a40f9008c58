"""Sends probes, and records their verdicts."""

import asyncio
import collections
import itertools
import struct

from driver.addresses import CLIENT_PORT, get_address
from driver.frames import EGRESS, INGRESS
from driver.probes import build_udp_probe
from driver.waiting import read_clock
from tenant_history.objects import (
    ADDRESS_POOL,
    EGRESS_PORTS,
    FILLER_PORT,
    INGRESS_PORTS,
    REMOTE_ADDRESSES,
    get_vm_address,
)


class ProbeSender(asyncio.DatagramProtocol):
    def __init__(self, state):
        self.state, self.random = state, state.random
        self.pending_probes, self.port_counters = {}, collections.defaultdict(itertools.count)
        self.flows = {
            vm: collections.deque(maxlen=20000 if vm in state.vms[-2:] and state.options.flood else 6)
            for vm in state.vms
        }

    def connection_made(self, transport):
        self.transport = transport

    def send_probe(self, host, vm, direction, remote, remote_port, local, local_port):
        probe = [host, vm, direction, remote, remote_port, local, local_port, read_clock(), None, None, 0, 0]
        tag = next(self.state.counter)
        self.pending_probes[tag] = probe
        self.state.record["probes"].append(probe)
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
        hosts, draw, choose = (
            self.state.vm_hosts[vm],
            self.random.random() if draw is None else draw,
            self.random.choice,
        )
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
            for host in set(self.state.vm_hosts[path.split("/")[3]]):
                self.probe_vm(path.split("/")[3], host)
        for vm in self.random.sample(self.state.vms, 5):
            self.probe_vm(vm)

    async def run_probes(self):
        while True:
            for vm in self.state.vms:
                self.probe_vm(vm)
            for vm in self.state.vms[-2:] * self.state.options.flood:
                self.probe_vm(vm, draw=self.random.choice([0, 0.1]))
            await asyncio.sleep(0.02)
