"""A cluster that is installed as docs/operations.md describes, with a loopback address for each node."""

import http.client
import itertools
import json
import re
import shutil
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

from driver.addresses import (
    CLIENT_PORT,
    DRIVER_ADDRESS,
    LINK_PORT,
    METRICS_PORT,
    format_link_addresses,
    format_members,
    get_address,
    get_role,
    list_node_ids,
)
from driver.api import ApiClient, RetryPolicy, fetch_page
from driver.environment import get_binary
from driver.errors import SetupError, require
from driver.nodes import Nodes
from driver.probes import ProbeClient
from driver.waiting import read_clock, wait_until

WITNESSES = list_node_ids("witness", 3)
RESUME_FLAG = "--resume-with-old-rules"


class Cluster(Nodes, ApiClient, ProbeClient):
    """A context manager that starts the nodes, and kills them at its end.

    spare_store_count: store nodes that get a certificate and are known to the relays and witnesses, but do not start.
    has_witness_slots: `store init` names WITNESSES, although only `add_witnesses` starts them.
    has_metrics: each node serves its metrics on METRICS_PORT.
    has_runtime_directories: each agent has the runtime directory /dev/shm/HOST.
    settle_seconds: how long `wait_until_ready` sleeps once the cluster is ready.
    store_flags, issue_flags: additional flags of each store node, and of each `certificate issue`.
    node_flags: maps a role or a node to additional flags.
    node_environments: maps a node to additional environment variables.
    relay_seeds: maps a host to the nodes in its --relays.
    """

    retry_policy = RetryPolicy((0, 503), attempt_limit=40, interval=0.1, has_idempotency_key=True)
    reuses_connections = True
    # A recovery waits for every address in a store node's --stores, so that list has no spare address by default.
    do_stores_list_pool = False

    def __init__(
        self,
        store_count=3,
        relay_count=3,
        host_count=2,
        witness_count=0,
        spare_store_count=1,
        lease_ms=5000,
        has_witness_slots=False,
        has_metrics=False,
        has_runtime_directories=False,
        settle_seconds=1.5,
        store_flags=(),
        issue_flags=(),
        node_flags=None,
        node_environments=None,
        relay_seeds=None,
        directory=None,
    ):
        Nodes.__init__(self, Path(directory or tempfile.mkdtemp(prefix="epochwall-case-")).resolve())
        ApiClient.__init__(self)
        self.binary, self.is_temporary = get_binary(), directory is None
        self.certificates, self.authority = self.directory / "certificates", self.directory / "authority"
        self.stores = list_node_ids("store", store_count)
        self.store_pool = list_node_ids("store", store_count + spare_store_count)
        self.relays, self.hosts = list_node_ids("relay", relay_count), list_node_ids("host", host_count)
        self.witnesses, self.has_witness_slots = list_node_ids("witness", witness_count), has_witness_slots
        self.lease, self.settle_seconds = lease_ms / 1000, settle_seconds
        self.has_metrics, self.has_runtime_directories = has_metrics, has_runtime_directories
        self.store_flags, self.issue_flags = list(store_flags), list(issue_flags)
        self.node_flags, self.node_environments = node_flags or {}, node_environments or {}
        self.relay_seeds = relay_seeds or {}
        self.is_restoring = False
        # A restore has held the sessions by default, and `wait_until_ready` has not released them.
        self.awaits_release = False
        # The operator token that a restore has suspended, until `approve_tokens`.
        self.source_token = None

    def __enter__(self):
        try:
            self.run_command("certificate", "create-authority", "--authority-directory", self.authority)
            for store in self.store_pool:
                self.issue_certificates("store", "--name", get_address(store), store)
            for role, nodes in [("relay", self.relays), ("witness", self.witnesses), ("agent", self.hosts)]:
                if nodes:
                    self.issue_certificates(role, *nodes)
            self.load_authorities()
            self.initialize_store("--token-file", self.directory / "token", "--lease-ms", int(self.lease * 1000))
            self.token = (self.directory / "token").read_text().strip()
            self.start_nodes(*self.stores, *self.relays, *self.witnesses, *self.hosts)
            self.wait_until_ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.stop_nodes(*self.processes)
        if self.is_temporary:
            # The successor of a reloaded agent is not in `self.processes`, and can still write.
            shutil.rmtree(self.directory, ignore_errors=True)

    def list_nodes(self):
        return [*self.store_pool, *self.relays, *self.hosts, *self.witnesses]

    def connect_to_store(self, store):
        return http.client.HTTPSConnection(
            get_address(store), CLIENT_PORT, context=self.tls_context, source_address=(DRIVER_ADDRESS, 0)
        )

    def build_command(self, node):
        role, address = get_role(node), get_address(node)
        options = {
            "--ca-file": self.certificates / "ca.pem",
            "--certificate-file": self.certificates / f"{node}.pem",
            "--key-file": self.certificates / f"{node}.key",
            "--listen": f"{address}:{LINK_PORT}",
            "--source-address": address,
            "--failure-domain": f"domain-{node}",
        }
        if role == "host":
            options["--relays"] = format_link_addresses(self.relay_seeds.get(node, self.relays or self.stores))
            options["--probe-address"] = f"{address}:{CLIENT_PORT}"
        else:
            is_pool_listed = role != "store" or self.do_stores_list_pool
            options["--stores"] = format_link_addresses(self.store_pool if is_pool_listed else self.stores)
        if role in ("store", "relay"):
            options["--threads"] = 1
        if role in ("store", "host"):
            options["--data-directory"] = self.get_data_directory(node)
        if role == "store":
            options["--api-listen"] = f"{address}:{CLIENT_PORT}"
        if role == "store" or (role == "host" and self.has_runtime_directories):
            options["--runtime-directory"] = f"/dev/shm/{node}"
        if self.has_metrics:
            options["--metrics-listen"] = f"{address}:{METRICS_PORT}"
        assignments = [f"{name}={value}" for name, value in self.node_environments.get(node, {}).items()]
        command = [
            *(["env", *assignments] if assignments else []),
            self.binary,
            "agent" if role == "host" else role,
            *itertools.chain.from_iterable(options.items()),
            *(self.store_flags if role == "store" else ()),
            *self.node_flags.get(role, ()),
            *self.node_flags.get(node, ()),
        ]
        return list(map(str, command))

    def run_command(self, *arguments, check=True, prefix=()):
        result = subprocess.run([*prefix, self.binary, *map(str, arguments)], capture_output=True, text=True)
        if check and result.returncode:
            raise SetupError(f"epochwall {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def build_client_options(self, stores=None, token=None, urls=None):
        urls = urls or [f"https://{get_address(store)}:{CLIENT_PORT}" for store in stores or self.stores]
        return ["--api", ",".join(urls), "--ca-file", self.certificates / "ca.pem", "--token", token or self.token]

    def build_client_command(self, *arguments, **client_options):
        return list(map(str, [self.binary, *arguments, *self.build_client_options(**client_options)]))

    def run_client(self, *arguments, **options):
        """Runs a command that calls the API, and that must succeed unless `check` is false."""
        return self.run_command(*arguments, *self.build_client_options(), **options)

    def run_cli(self, *arguments, input_text="", timeout=90, **client_options):
        """Runs a command that calls the API, and whose result the case judges."""
        command = self.build_client_command(*arguments, **client_options)
        return subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=timeout)

    def list_certificate_directories(self):
        return ["--authority-directory", self.authority, "--output-directory", self.certificates]

    def issue_certificates(self, role, *arguments):
        flags = [*self.list_certificate_directories(), "--role", role, *self.issue_flags]
        return self.run_command("certificate", "issue", *flags, *arguments)

    def rotate_certificates(self, *arguments, **options):
        return self.run_command("certificate", "rotate", *self.list_certificate_directories(), *arguments, **options)

    def load_authorities(self):
        self.tls_context = ssl.create_default_context(cafile=self.certificates / "ca.pem")
        self.forget_connections()

    def get_serial(self, node):
        return json.loads(
            self.run_command("certificate", "show", self.certificates / f"{node}.pem").stdout.splitlines()[0]
        )["serial"]

    def list_slot_witnesses(self):
        """Returns the witnesses that `store init` names. Without any, and with an earlier release, the slots are open."""
        witnesses = WITNESSES if self.has_witness_slots else self.witnesses
        return witnesses if len(witnesses) in (3, 5) and self.has_init_flag("--witness ") else []

    def has_init_flag(self, flag):
        return flag in self.run_command("store", "init", "--help").stdout

    def initialize_store(self, *flags, **options):
        first = self.stores[0]
        self.is_restoring = "--from-backup" in flags or "--from-data-directory" in flags
        # Up to release 0.4, a restore resumes by default.
        holds_by_default = self.is_restoring and self.has_init_flag(RESUME_FLAG)
        flags = [flag for flag in flags if holds_by_default or flag != RESUME_FLAG]
        self.awaits_release = holds_by_default and RESUME_FLAG not in flags and "--hold-sessions" not in flags
        members = [f"--voter={voter}" for voter in format_members(self.stores)]
        if not self.is_restoring:
            members += [f"--witness={slot}" for slot in format_members(self.list_slot_witnesses())]
        data_directory = self.get_data_directory(first)
        arguments = ["store", "init", "--data-directory", data_directory, "--id", first, *members, *flags]
        result = self.run_command(*arguments, **options)
        self.forget_connections()
        # A restore by an earlier release issues no token.
        token_file = data_directory / "operator.token"
        if self.is_restoring and result.returncode == 0 and token_file.exists():
            self.source_token = self.source_token or self.token
            self.token = token_file.read_text().strip()
        return result

    def set_witness_slots(self, witnesses):
        self.run_client("cluster", "set-witnesses", *format_members(witnesses), "--confirm-images-destroyed")

    def add_witnesses(self):
        self.issue_certificates("witness", *WITNESSES)
        self.witnesses = list(WITNESSES)
        self.start_nodes(*WITNESSES)

    def add_host(self):
        host = f"host-{len(self.hosts)}"
        self.issue_certificates("agent", host)
        self.hosts.append(host)
        self.start_nodes(host)
        return host

    def is_serving(self, live_host_count):
        status = self.get_status()
        if status.get("live_host_count") != live_host_count or status.get("suspension"):
            return False
        # Release 0.1 reports no witness sets.
        witness_sets = status["lease"].get("witness_sets")
        kinds = {witness_set["kind"] for witness_set in witness_sets or [] if witness_set["state"] == "current"}
        return witness_sets is None or kinds >= ({"store", "dedicated"} if self.witnesses else {"store"})

    def wait_until_ready(self, timeout=40, live_host_count=None, attests_restore=True):
        """Also completes a restore through step 8, unless the case has passed --hold-sessions to run that step itself."""
        if attests_restore:
            self.attest_restore()
            if self.awaits_release:
                self.run_client("cluster", "release-sessions")
                self.awaits_release = False
        expected_count = len(self.hosts) if live_host_count is None else live_host_count
        if wait_until(lambda: self.is_serving(expected_count), timeout) is None:
            raise SetupError(f"the cluster was not ready within {timeout} s: {self.get_status()}")
        self.approve_tokens()
        time.sleep(self.settle_seconds)

    def wait_for_renewal(self, host):
        """Returns just after `host` has extended its lease, so that its next renewal is over a second away."""
        remaining_ms = [self.get_agent_status(host)["lease_remaining_ms"]]

        def is_renewed():
            remaining_ms.append(self.get_agent_status(host)["lease_remaining_ms"])
            return remaining_ms[-1] > remaining_ms[-2]

        require(wait_until(is_renewed, 2 * self.lease, 0.01) is not None, f"{host} did not renew its lease")

    def list_linked_nodes(self, host):
        command = ["ss", "-Htn", "state", "established", "src", get_address(host)]
        output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        return [node for node in self.relays + self.stores if f" {get_address(node)}:{LINK_PORT}" in output]

    def fetch_monitoring(self, node, path):
        """Returns (status, text), as `fetch_page` does. Needs `has_metrics`."""
        require(self.has_metrics, f"the cluster lacks has_metrics, so {node} does not serve {path}")
        return fetch_page(f"http://{get_address(node)}:{METRICS_PORT}{path}")

    def read_metrics(self, node):
        lines = [
            line.rsplit(" ", 1) for line in self.fetch_monitoring(node, "/metrics")[1].splitlines() if line[0] != "#"
        ]
        return {name.removeprefix("epochwall_"): float(value) for name, value in lines}

    def take_backup(self, name):
        path = self.directory / name
        self.run_client("cluster", "backup", path)
        return path

    def restore_backup(self, backup_file, *flags, restarted_nodes=None, **options):
        """Steps 1 to 4 of "Back up and restore" in docs/operations.md. `wait_until_ready` attests, and releases the sessions.

        `restarted_nodes`, by default the witnesses, stop and start with the store nodes.
        """
        restarted_nodes = self.witnesses if restarted_nodes is None else restarted_nodes
        self.stop_nodes(*self.stores, *restarted_nodes)
        return self.start_new_history("--from-backup", backup_file, *flags, restarted_nodes=restarted_nodes, **options)

    def start_new_history(self, *flags, restarted_nodes=None, **options):
        """Steps 2 to 4 of "Back up and restore". The store nodes and `restarted_nodes` must be stopped."""
        for store in self.stores:
            self.replace_disk(store)
        result = self.initialize_store(*flags, **options)
        self.start_nodes(*self.stores, *(self.witnesses if restarted_nodes is None else restarted_nodes))
        return result

    def attest_restore(self):
        """Runs each `cluster fence-witnesses` command that a restored store asks for until it serves, and approves the tokens."""
        deadline = read_clock() + 150
        while self.is_restoring:
            status = self.get_status()
            self.is_restoring = not status.get("leader") or bool(status.get("suspension"))
            if read_clock() > deadline:
                raise SetupError(f"the restored store does not serve: {status}")
            # The witnesses of the source are starting too, so their set needs no attestation.
            suspension = status.get("suspension") or ""
            if "waits to hear from" not in suspension and (match := re.search(r"fence-witnesses (\d+)", suspension)):
                self.run_client("cluster", "fence-witnesses", match[1], "--confirm-stopped")
            time.sleep(0.2)
        self.approve_tokens()

    def approve_tokens(self):
        """Approves the tokens that a restore has suspended, and returns to the operator token from before it."""
        if self.source_token:
            self.run_client("token", "approve", "--all-suspended")
            self.token, self.source_token = self.source_token, None

    def build_acceptance_flags(self):
        """With these flags, the exit code of `cluster reconcile` depends only on what it finds."""
        return ["--accept-lost-changes", self.call_api("GET", "/v1/cluster")["history_id"]]

    def run_reconciliation(self, *flags):
        """Runs `cluster reconcile`, confirms its plan, and accepts the lost changes."""
        return self.run_cli("cluster", "reconcile", *flags, *self.build_acceptance_flags(), input_text="yes\n")


class DefaultThreadsCluster(Cluster):
    """Starts the nodes without `--threads 1`."""

    def build_command(self, node):
        command = super().build_command(node)
        position = command.index("--threads") if "--threads" in command else len(command)
        return command[:position] + command[position + 2 :]


LOCAL_RELAYS = ["relay-0", "relay-1"]


class ZonedCluster(Cluster):
    """The hosts and LOCAL_RELAYS are in one zone, and the other relays in another."""

    def build_command(self, node):
        command = super().build_command(node)
        if node in self.relays or node in self.hosts:
            command += ["--zone", "local" if node in LOCAL_RELAYS or node in self.hosts else "remote"]
        return command
