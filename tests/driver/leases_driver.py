"""Extends fault_driver with dedicated witnesses, per-node flags, a probe thread and a common entry point."""

import argparse
import http.client
import json
import signal
import socket
import subprocess
import sys
import threading
import time
import traceback

import fault_driver
from fault_driver import *

fault_driver.SUBNETS["witness"] = 4
ALLOWED_PORT = 1000
ALLOW_RULE = build_rule("allow", ALLOWED_PORT)


class WitnessCluster(Cluster):
    """A cluster with `witness_count` dedicated witnesses. `role_flags` maps a role to its additional flags."""

    def __init__(self, witness_count=3, relay_count=2, role_flags=None, init_flags=(), **options):
        super().__init__(relay_count=relay_count, **options)
        self.witnesses = [f"witness-{index}" for index in range(witness_count)]
        self.role_flags, self.init_flags = role_flags or {}, list(init_flags)

    def __enter__(self):
        try:
            return super().__enter__()
        except BaseException:
            self.__exit__()
            raise

    def initialize_store(self, *flags, **options):
        if self.witnesses:
            self.run_command(
                "certificate", "issue", "--authority-directory", self.certificates, "--role", "witness", *self.witnesses
            )
        result = super().initialize_store(*flags, *self.init_flags, **options)
        self.start_nodes(*self.witnesses)
        return result

    def build_command(self, node):
        role = node.rsplit("-", 1)[0]
        command = super().build_command(node)
        if role == "witness":
            command = command[: command.index("--threads")]
        return command + list(self.role_flags.get(role, ()))

    def list_nodes(self):
        return [*super().list_nodes(), *self.witnesses]

    def list_witness_sets(self):
        return self.get_status().get("lease", {}).get("witness_sets", [])

    def wait_until_ready(self, timeout=40):
        def is_ready():
            status = self.get_status()
            witness_sets = status.get("lease", {}).get("witness_sets", [])
            kinds = {witness_set["kind"] for witness_set in witness_sets if witness_set["state"] == "current"}
            return status.get("live_host_count") == len(self.hosts) and len(kinds) == 1 + bool(self.witnesses)

        if wait_until(is_ready, timeout) is None:
            raise RuntimeError(f"the cluster was not ready within {timeout} s")
        # Covers the leader's reconnect grace, and the first lease after the start of the witnesses.
        time.sleep(6)

    def get_host(self, host):
        return self.call_api("GET", f"/v1/hosts/{host}")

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

    def send_timed_request(self, method, path, body=None, **options):
        """Returns (status, JSON body, seconds)."""
        start = read_clock()
        return *self.send_request(method, path, body, **options), read_clock() - start

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text()


class Prober(threading.Thread):
    """Sends a permitted packet to `vm` on `host` every `interval` seconds, and records (time, verdict)."""

    def __init__(self, cluster, host, vm, interval=0.002):
        super().__init__(daemon=True)
        self.cluster, self.host, self.vm, self.interval = cluster, host, vm, interval
        self.samples, self.is_stopping = [], False
        self.start()

    def run(self):
        while not self.is_stopping:
            self.samples.append((read_clock(), self.cluster.send_probe(self.host, self.vm, ALLOWED_PORT)[0]))
            time.sleep(self.interval)

    def list_drop_times(self):
        """Returns the times of the probes that the host answered with a drop."""
        return [sent_at for sent_at, verdict in self.samples if verdict not in (FORWARDED, None)]

    def stop(self):
        self.is_stopping = True
        self.join()


def run_scenario(scenario):
    """Calls `scenario(is_control)`, which returns (has_bug, summary), and exits with 1 (bug), 0 or 2 (harness error)."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave out the trigger")
    is_control = parser.parse_args().control
    try:
        enter_namespaces()
        has_bug, summary = scenario(is_control)
    except (Exception, SystemExit):
        traceback.print_exc()
        print("HARNESS ERROR")
        sys.exit(2)
    print(f"{'BUG' if has_bug else 'OK'}: {summary}")
    sys.exit(int(has_bug))
