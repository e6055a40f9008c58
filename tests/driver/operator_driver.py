"""Extends fault_driver.Cluster with dedicated witnesses, metrics ports and the documented restore procedure."""

import argparse
import json
import subprocess
import sys
import time
import traceback
import urllib.error
import urllib.request

import fault_driver
from fault_driver import CLIENT_PORT, LINK_PORT, get_address, wait_until

fault_driver.SUBNETS["witness"] = 4
METRICS_PORT = 9740


class OperatorCluster(fault_driver.Cluster):
    def __init__(self, witness_count=3, lease_ms=2000, issue_flags=(), **options):
        super().__init__(lease_ms=lease_ms, **options)
        self.witnesses = [f"witness-{index}" for index in range(witness_count)]
        self.issue_flags = list(issue_flags)
        # Otherwise the slots stay open until the first write, and a recovery before that needs an attestation.
        self.store_flags += [] if witness_count else ["--witnesses", "0"]

    def __enter__(self):
        try:
            self.certificates, self.authority = self.directory / "certificates", self.directory / "authority"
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

    def issue_certificates(self, role, *arguments):
        return self.run_command(
            "certificate",
            "issue",
            "--authority-directory",
            self.authority,
            "--output-directory",
            self.certificates,
            "--role",
            role,
            *self.issue_flags,
            *arguments,
        )

    def load_authorities(self):
        self.tls_context = fault_driver.ssl.create_default_context(cafile=self.certificates / "ca.pem")
        vars(self.connections).clear()

    def list_nodes(self):
        return [*super().list_nodes(), *self.witnesses]

    def build_command(self, node):
        address = get_address(node)
        metrics_flags = ["--metrics-listen", f"{address}:{METRICS_PORT}"]
        if not node.startswith("witness"):
            return super().build_command(node) + metrics_flags
        stores = ",".join(f"{get_address(store)}:{LINK_PORT}" for store in self.store_pool)
        return list(
            map(
                str,
                [
                    self.binary,
                    "witness",
                    "--ca-file",
                    self.certificates / "ca.pem",
                    "--certificate-file",
                    self.certificates / f"{node}.pem",
                    "--key-file",
                    self.certificates / f"{node}.key",
                    "--listen",
                    f"{address}:{LINK_PORT}",
                    "--source-address",
                    address,
                    "--failure-domain",
                    f"domain-{node}",
                    "--stores",
                    stores,
                    *metrics_flags,
                ],
            )
        )

    def wait_until_ready(self, timeout=45, live_host_count=None):
        self.attest_restore()
        expected_count = len(self.hosts) if live_host_count is None else live_host_count

        def is_ready():
            status = self.get_status()
            sets = status.get("lease", {}).get("witness_sets", [])
            has_witnesses = not self.witnesses or any(
                item["kind"] == "dedicated" and item["state"] == "current" for item in sets
            )
            return status.get("live_host_count") == expected_count and not status.get("suspension") and has_witnesses

        if wait_until(is_ready, timeout) is None:
            raise RuntimeError(f"the cluster was not ready within {timeout} s: {self.get_status()}")
        time.sleep(1)

    def build_client_command(self, *arguments, stores=None, token=None):
        urls = ",".join(f"https://{get_address(store)}:{CLIENT_PORT}" for store in stores or self.stores)
        return list(
            map(
                str,
                [
                    self.binary,
                    *arguments,
                    "--api",
                    urls,
                    "--ca-file",
                    self.certificates / "ca.pem",
                    "--token",
                    token or self.token,
                ],
            )
        )

    def run_cli(self, *arguments, stores=None, token=None, input_text="", timeout=90):
        command = self.build_client_command(*arguments, stores=stores, token=token)
        return subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=timeout)

    def run_reconciliation(self, *flags):
        """Runs `cluster reconcile`, confirms its plan, and accepts the lost changes."""
        return self.run_cli("cluster", "reconcile", *flags, *self.build_acceptance_flags(), input_text="yes\n")

    def take_backup(self, name):
        path = self.directory / name
        self.run_client("cluster", "backup", path)
        return path

    def start_new_history(self, *flags, **options):
        """Steps 2 to 4 of "Back up and restore". The store nodes and witnesses must be stopped."""
        for store in self.stores:
            self.replace_disk(store)
        result = self.initialize_store(*flags, **options)
        vars(self.connections).clear()
        self.start_nodes(*self.stores, *self.witnesses)
        return result

    def restore_backup(self, backup_file, *flags, **options):
        """Steps 1 to 4 of "Back up and restore" in docs/operations.md."""
        self.stop_nodes(*self.stores, *self.witnesses)
        return self.start_new_history("--from-backup", backup_file, *flags, **options)

    def list_vms(self):
        return {vm["id"]: vm for vm in self.call_api("GET", "/v1/vms")["items"]}

    def migrate_vm(self, vm, target):
        epoch = self.call_api("POST", f"/v1/vms/{vm}/migration", {"target": target})["epoch"]
        self.call_api("POST", f"/v1/vms/{vm}/migration/cutover", {"epoch": epoch})

    def fetch_monitoring(self, node, path):
        """Returns (status, text). Status 0 means that no response arrived."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{get_address(node)}:{METRICS_PORT}{path}", timeout=2) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, ""
        except OSError:
            return 0, ""

    def read_metrics(self, node):
        lines = [
            line.rsplit(" ", 1) for line in self.fetch_monitoring(node, "/metrics")[1].splitlines() if line[0] != "#"
        ]
        return {name.removeprefix("epochwall_"): float(value) for name, value in lines}

    def read_log(self, node):
        return (self.directory / f"{node}.log").read_text()

    def get_serial(self, node):
        return json.loads(
            self.run_command("certificate", "show", self.certificates / f"{node}.pem").stdout.splitlines()[0]
        )["serial"]


def run_script(check_function):
    """Runs check_function(is_control), which returns the list of violations, and exits with 0, 1 or 2."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="leave out the trigger")
    is_control = parser.parse_args().control
    fault_driver.enter_namespaces()
    try:
        violations = check_function(is_control)
    except Exception:
        traceback.print_exc()
        print("RESULT: harness error")
        sys.exit(2)
    print("RESULT: BUG: " + "; ".join(violations) if violations else "RESULT: ok")
    sys.exit(1 if violations else 0)
