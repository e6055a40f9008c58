"""Random writes under faults. After each success, the hosts' verdicts must be those of Neutron's database.

No comparison runs: the proxy refuses it to the workers. They are killed before each fault, and return only for a write
that the client cannot repeat. `scripts/check_neutron_driver.py --seed N --steps N` runs other and longer sequences.
"""

import itertools
import os
import random
import subprocess
from collections.abc import Callable
from contextlib import ExitStack

from cloud.services import run_sql
from networking_epochwall.client import JsonObject
from project_state import ProjectState, find_bound_host, list_addresses
from proxy import Delay
from random_writes import FIXED_ADDRESSES, OUTSIDE_ADDRESSES, PORT_NUMBERS, Write, WriteGenerator
from stack import HOSTS, SHORT_TIMEOUT_PORT, TIMEOUT_S, DriverTestCase, kill_server
from testbed.namespaces import wait_until

SEED = int(os.environ.get("RANDOM_TEST_SEED", "1"))
STEP_COUNT = int(os.environ.get("RANDOM_TEST_STEPS", "70"))
FAULT_INTERVAL = 7
KILLED_SERVER_PORT = SHORT_TIMEOUT_PORT + 4
IPV6_ADDRESS = "2001:db8:1::1"


def order_item(item: JsonObject) -> tuple[str, str, str]:
    """The default rules share their description."""
    return item["description"] or "", item.get("direction", ""), item.get("ethertype", "")


class RandomTests(DriverTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.random = random.Random(SEED)
        # By port id, every address that the port has had. A deleted port stays, so that its gates are checked.
        self.former_addresses: dict[str, set[str]] = {}
        self.worker_process: subprocess.Popen[bytes] | None = None
        self.addCleanup(self.kill_workers)
        self.verdict_counts = {False: 0, True: 0}

    def test_hosts_follow_random_writes_under_faults(self) -> None:
        generator = WriteGenerator(SEED, self.project_id, self.network["id"])
        faults = itertools.cycle((self.pause_store, self.delay_write, self.kill_api))
        fault_indexes = set(self.random.sample(range(STEP_COUNT), STEP_COUNT // FAULT_INTERVAL))
        for index in range(STEP_COUNT):
            kind, write = generator.generate_write(self.read_state())
            fault = next(faults) if index in fault_indexes else None
            print(f"seed {SEED}, step {index}: {kind}", *([fault.__name__] if fault else []))
            if fault is None:
                self.send_write(write)
            else:
                self.send_write_with_fault(write, fault)
            self.compare_verdicts()
        print(f"{self.verdict_counts[True]} packets were forwarded, and {self.verdict_counts[False]} dropped")
        self.assertEqual(generator.unused_kinds, set(), f"{STEP_COUNT} steps are too few")
        self.assertTrue(all(self.verdict_counts.values()))

    def send_write(self, write: Write) -> None:
        status, answer = self.send(write.method, write.path, write.body)
        self.assertLess(status, 300, (write, answer))

    def send_write_with_fault(self, write: Write, fault: Callable[[Write, ExitStack], int | None]) -> None:
        """Then does what the manual asks of a client. A held write arrives only after that."""
        self.kill_workers()
        is_rolled_back = self.random.random() < 0.5
        is_repeatable = write.method == "DELETE" or (write.method == "PUT" and not write.path.endswith("activate"))
        with ExitStack() as late_writes:
            status = fault(write, late_writes)
            self.assertIn(status, (200, 201, 204, 409, 503, None), write)
            if status not in (200, 201, 204):
                if write.rollback_body and is_rolled_back:
                    self.send_write(Write(write.method, write.path, write.rollback_body))
                elif is_repeatable and not write.path.endswith("add_addresses"):
                    self.repeat_write(write)
                else:
                    self.worker_process = self.start_workers()
                    self.cloud.wait_for_empty_journal()
            self.compare_verdicts()

    def repeat_write(self, write: Write) -> None:
        status, answer = self.send(write.method, write.path, write.body)
        is_acknowledged = status == 404 and answer["NeutronError"]["type"].endswith("NotFound")
        self.assertTrue(status < 300 or is_acknowledged, (write, answer))

    def pause_store(self, write: Write, _: ExitStack) -> int:
        with self.pause_nodes("store", "store-1", "store-2"):
            return self.send(write.method, write.path, write.body, SHORT_TIMEOUT_PORT)[0]

    def delay_write(self, write: Write, late_writes: ExitStack) -> int:
        delay = late_writes.enter_context(self.proxy.delay_write("*"))
        status = self.send(write.method, write.path, write.body, SHORT_TIMEOUT_PORT)[0]
        self.defer_release(delay, late_writes)
        return status

    def kill_api(self, write: Write, late_writes: ExitStack) -> int | None:
        """Kills the API process during its first write to the store, which arrives before or after that."""
        server = self.start_extra_server(KILLED_SERVER_PORT)
        self.cloud.wait_for_api(KILLED_SERVER_PORT)
        delay = late_writes.enter_context(self.proxy.delay_write("*", holds_response=self.random.random() < 0.5))
        request = self.start_request(write.method, write.path, write.body, KILLED_SERVER_PORT)
        wait_until(lambda: request.done() or delay.arrival_event.is_set(), "the request writes or ends", TIMEOUT_S)
        kill_server(server)
        self.defer_release(delay, late_writes)
        return None if request.exception() else request.result()

    def defer_release(self, delay: Delay, late_writes: ExitStack) -> None:
        delay.stop_matching()
        if delay.arrival_event.is_set():
            late_writes.callback(delay.release)

    def kill_workers(self) -> None:
        if self.worker_process is not None:
            kill_server(self.worker_process)
        self.worker_process = None

    def read_state(self) -> ProjectState:
        ports, groups, address_groups, subnets = (
            sorted(self.call("GET", f"{collection}?project_id={self.project_id}"), key=order_item)
            for collection in ("ports", "security-groups", "address-groups", "subnets")
        )
        rules = [rule for group in groups for rule in sorted(group["security_group_rules"], key=order_item)]
        bindings: dict[str, list[JsonObject]] = {port["id"]: [] for port in ports}
        # The API shows only the bindings of a guest's port.
        columns = ("port_id", "host", "status", "vif_type")
        for line in run_sql(f"SELECT {', '.join(columns)} FROM ml2_port_bindings ORDER BY host").splitlines():
            binding = dict(zip(columns, line.split("\t"), strict=True))
            bindings.get(binding["port_id"], []).append(binding)
        return ProjectState(ports, groups, rules, address_groups, subnets, bindings)

    def compare_verdicts(self) -> None:
        state = self.read_state()
        for port in state.ports:
            self.former_addresses.setdefault(port["id"], set()).update(list_addresses(port))
        bound_hosts = {port["id"]: find_bound_host(port) for port in state.ports}
        for port_id, host in itertools.product(self.former_addresses, HOSTS):
            if host != bound_hosts.get(port_id):
                self.assertFalse(self.is_gate_open({"id": port_id}, host), f"{host} forwards for {port_id}")
        for port in state.ports:
            if (bound_host := bound_hosts[port["id"]]) is not None:
                vm = self.read_vm(port)
                placement = vm["host"], (vm["current_migration"] or {"decision": ""})["decision"] is None
                self.assertEqual(placement, (bound_host, "migrating_to" in port["binding:profile"]), port)
                self.compare_port_verdicts(state, port)

    def compare_port_verdicts(self, state: ProjectState, port: JsonObject) -> None:
        own_address = next(address for address in list_addresses(port) if address in FIXED_ADDRESSES)
        used_addresses = {item for addresses in self.former_addresses.values() for item in addresses if ":" not in item}
        remotes = sorted({*OUTSIDE_ADDRESSES, *used_addresses} - set(list_addresses(port)))
        packets = [*itertools.product(("ingress", "egress"), [own_address], remotes, PORT_NUMBERS)]
        for address in self.former_addresses[port["id"]]:
            packets.append(("egress", address, IPV6_ADDRESS if ":" in address else OUTSIDE_ADDRESSES[0], 22))
        for direction, address, remote, port_number in packets:
            endpoints = (remote, address) if direction == "ingress" else (address, remote)
            expected = state.is_allowed(port, direction, address, remote, port_number)
            actual = self.is_forwarded(port, direction, *endpoints, port_number)
            self.assertEqual(actual, expected, (direction, endpoints, port_number, port))
            self.verdict_counts[actual] += 1
