"""Extends fault_driver with dedicated witnesses, nodes that join later, per-node settings and a common entry point."""

import http.client
import json
import os
import socket
import subprocess
import sys
import time
import traceback

import fault_driver
from fault_driver import CLIENT_PORT, FORWARDED, LINK_PORT, build_rule, get_address, read_clock, wait_until

fault_driver.SUBNETS["witness"] = 4
IS_CONTROL = "--control" in sys.argv
ALLOWED_PORT = 1000
ALLOW_RULE = build_rule("service", ALLOWED_PORT)
WITNESSES = [f"witness-{index}" for index in range(3)]


def require(condition, message):
    if not condition:
        raise RuntimeError(message)


class Cluster(fault_driver.Cluster):
    """`role_flags` maps a role to additional flags, `node_environments` a node to additional environment variables, and
    `relay_seeds` a host to the nodes in its --relays. With `has_witness_slots`, `store init` names the witnesses
    although only `add_witnesses` starts them."""

    def __init__(
        self,
        has_witnesses=True,
        has_witness_slots=False,
        role_flags=None,
        node_environments=None,
        relay_seeds=None,
        **options,
    ):
        super().__init__(**{"relay_count": 2, **options})
        self.store_pool, self.witnesses, self.has_initial_witnesses = self.stores, [], has_witnesses
        self.has_witness_slots = has_witnesses or has_witness_slots
        self.role_flags, self.node_environments, self.relay_seeds = (
            role_flags or {},
            node_environments or {},
            relay_seeds or {},
        )

    def __enter__(self):
        try:
            return super().__enter__()
        except BaseException:
            self.__exit__()
            raise

    def list_slot_witnesses(self):
        return WITNESSES if self.has_witness_slots and self.supports_witness_slots() else []

    def initialize_store(self, *flags, **options):
        result = super().initialize_store(*flags, **options)
        vars(self.connections).clear()
        if self.has_initial_witnesses and not self.witnesses:
            self.add_witnesses()
        return result

    def add_witnesses(self):
        self.run_command(
            "certificate", "issue", "--authority-directory", self.certificates, "--role", "witness", *WITNESSES
        )
        self.witnesses = WITNESSES
        self.start_nodes(*WITNESSES)

    def add_host(self):
        host = f"host-{len(self.hosts)}"
        self.run_command("certificate", "issue", "--authority-directory", self.certificates, "--role", "agent", host)
        self.hosts.append(host)
        self.start_nodes(host)
        return host

    def build_command(self, node):
        role, command = node.rsplit("-", 1)[0], super().build_command(node)
        if role == "witness":
            command = command[: command.index("--threads")]
        if node in self.relay_seeds:
            command[command.index("--relays") + 1] = ",".join(
                f"{get_address(seed)}:{LINK_PORT}" for seed in self.relay_seeds[node]
            )
        assignments = [f"{name}={value}" for name, value in self.node_environments.get(node, {}).items()]
        return ["env", *assignments, *command, *self.role_flags.get(role, ())]

    def list_nodes(self):
        return [*super().list_nodes(), *self.witnesses]

    def wait_until_ready(self, timeout=45, live_host_count=None):
        self.attest_restore()
        expected_count = len(self.hosts) if live_host_count is None else live_host_count

        def is_ready():
            status = self.get_status()
            witness_sets = status.get("lease", {}).get("witness_sets", [])
            kinds = {witness_set["kind"] for witness_set in witness_sets if witness_set["state"] == "current"}
            return (
                status.get("live_host_count") == expected_count
                and not status.get("suspension")
                and len(kinds) == 1 + bool(self.witnesses)
            )

        require(
            wait_until(is_ready, timeout) is not None,
            f"the cluster was not ready within {timeout} s: {self.get_status()}",
        )
        time.sleep(1.5)

    def block_both_directions(self, left_nodes, right_nodes):
        links = [(left, right) for left in left_nodes for right in right_nodes]
        self.block_links(links + [link[::-1] for link in links])

    def run_cli(self, *arguments, input_text="", timeout=60):
        urls = ",".join(f"https://{get_address(store)}:{CLIENT_PORT}" for store in self.stores)
        command = [
            self.binary,
            *arguments,
            "--api",
            urls,
            "--ca-file",
            self.certificates / "ca.pem",
            "--token",
            self.token,
        ]
        return subprocess.run(
            list(map(str, command)), input=input_text, capture_output=True, text=True, timeout=timeout
        )

    def get_agent_status(self, host):
        """Returns the JSON body of the agent's local status, or {} without a response."""
        connection = http.client.HTTPConnection("localhost")
        try:
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.settimeout(1)
            connection.sock.connect(str(self.get_data_directory(host) / "agent.sock"))
            connection.request("GET", "/v1/status")
            return json.loads(connection.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException):
            return {}
        finally:
            connection.close()

    def wait_for_renewal(self, host):
        """Returns just after `host` has extended its lease, so that its next renewal is over a second away."""
        remaining_ms = [self.get_agent_status(host)["lease_remaining_ms"]]

        def is_renewed():
            remaining_ms.append(self.get_agent_status(host)["lease_remaining_ms"])
            return remaining_ms[-1] > remaining_ms[-2]

        require(wait_until(is_renewed, 2 * self.lease, 0.01) is not None, f"{host} did not renew its lease")

    def measure_drops(self, host, vm, duration_seconds):
        """Returns the seconds within `duration_seconds` for which `host` answered permitted packets with a drop."""
        start = previous = read_clock()
        dropped_seconds = 0
        while previous < start + duration_seconds:
            verdict = self.send_probe(host, vm, ALLOWED_PORT)[0]
            time.sleep(0.01)
            now = read_clock()
            dropped_seconds += (now - previous) * (verdict not in (FORWARDED, None))
            previous = now
        return dropped_seconds

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text()


def run_check(list_violations):
    """Calls `list_violations()` in private namespaces. Exits with 1 if it returns any, 0 if none, and 2 if it raises."""
    try:
        fault_driver.enter_namespaces()
        violations = list_violations()
    except (Exception, SystemExit):
        traceback.print_exc()
        print("RESULT: harness error")
        sys.exit(2)
    print("RESULT: BUG: " + "; ".join(violations) if violations else "RESULT: ok")
    sys.exit(int(bool(violations)))
