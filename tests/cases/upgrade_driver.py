"""Runs a cluster of release 0.1, and upgrades it by "From release 0.1" in docs/operations.md. Needs $EPOCHWALL_RELEASED_BINARY."""

import os
import shutil
import signal

from fault_driver import wait_until
from operator_driver import OperatorCluster


def require_condition(predicate, description, timeout=30):
    if wait_until(predicate, timeout) is None:
        raise RuntimeError(f"timed out after {timeout} s until {description}")


class UpgradeCluster(OperatorCluster):
    def __init__(self, **options):
        super().__init__(witness_count=0, relay_count=3, **options)
        self.install_binary("EPOCHWALL_RELEASED_BINARY")

    def __enter__(self):
        super().__enter__()
        require_condition(lambda: len(self.get_status()["lease"]["witnesses"]) == 3, "the old relays are witnesses")
        return self

    def install_binary(self, variable):
        """Replaces the installed file atomically, as dpkg does."""
        shutil.copy(os.environ[variable], self.directory / "epochwall.new")
        self.binary = str((self.directory / "epochwall.new").rename(self.directory / "epochwall"))

    def list_set_kinds(self):
        """Returns the kinds of the `current` sets, and `relay` for as long as that replaced set is listed."""
        sets = self.get_status().get("lease", {}).get("witness_sets", [])
        return {item["kind"] for item in sets if item["state"] == "current" or item["kind"] == "relay"}

    def upgrade_stores(self):
        """Steps 2 to 4."""
        self.install_binary("EPOCHWALL_BINARY")
        self.witnesses = [f"witness-{index}" for index in range(3)]
        self.issue_certificates("witness", *self.witnesses)
        self.run_command(
            "certificate",
            "rotate",
            "--authority-directory",
            self.authority,
            "--output-directory",
            self.certificates,
            *self.stores,
        )
        self.stop_nodes(*self.stores, signal_number=signal.SIGTERM)
        vars(self.connections).clear()
        self.start_nodes(*self.stores, *self.witnesses)
        require_condition(lambda: self.list_set_kinds() == {"relay", "store", "dedicated"}, "step 4 is complete")

    def reload_agent(self, host, check=True):
        """Step 5, for one host."""
        return self.run_command("local", "restart", "--data-directory", self.get_data_directory(host), check=check)

    def upgrade_relays(self):
        """Step 6."""
        require_condition(lambda: self.list_set_kinds() == {"store", "dedicated"}, "the relay set is dropped")
        self.stop_nodes(*self.relays, signal_number=signal.SIGTERM)
        self.start_nodes(*self.relays)
        self.wait_until_ready()

    def find_agent_process(self, host):
        """Returns the process id of the agent of `host`. /proc lists only the processes of this script's PID namespace."""
        for name in filter(str.isdigit, os.listdir("/proc")):
            with open(f"/proc/{name}/cmdline") as command_file:
                if str(self.get_data_directory(host)) in command_file.read().split("\0"):
                    return int(name)
        raise RuntimeError(f"{host} has no agent")

    def signal_agent(self, host, signal_number=signal.SIGKILL):
        """Also reaches a successor, which is no child of this script."""
        os.kill(self.find_agent_process(host), signal_number)
