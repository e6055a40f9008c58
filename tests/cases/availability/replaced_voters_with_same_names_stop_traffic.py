#!/usr/bin/env python3
"""Trigger: store nodes advertise DNS names, and there are no dedicated witnesses. Two of three are replaced, one after the other, by
machines with the same id and name and another IP address. Each is ready and a healthy witness before the next one stops.
Expected: a majority of the store nodes serves throughout, so no permitted traffic is dropped (P6, docs/operations.md).
Got: agents send their renewals to the old addresses for up to 30 s, and every host loses its lease.
Control: the store nodes advertise their IP addresses.
"""

import signal
import subprocess

from driver.addresses import LINK_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.rules import build_rule
from driver.waiting import wait_until

# Each store node with the node whose IP address its new machine has.
NEW_MACHINES = {"store-1": "store-11", "store-2": "store-12"}
OBSERVATION_SECONDS = 8


class NamedCluster(Cluster):
    def __init__(self, has_names):
        super().__init__(
            relay_count=0, host_count=1, settle_seconds=1, store_flags=["--witnesses", "0"], has_metrics=True
        )
        self.has_names, self.store_pool, self.machines = (
            has_names,
            list(self.stores),
            {store: store for store in self.stores},
        )
        self.hosts_file = self.directory / "hosts"
        self.write_hosts_file()
        # The script has a mount namespace of its own.
        subprocess.run(["mount", "--bind", self.hosts_file, "/etc/hosts"], check=True)

    def write_hosts_file(self):
        self.hosts_file.write_text(
            "".join(f"{get_address(machine)} {store}.test\n" for store, machine in self.machines.items())
        )

    def build_command(self, node):
        command = super().build_command(node)
        command[command.index("--stores" if node in self.stores else "--relays") + 1] = ",".join(
            f"{store}.test:{LINK_PORT}" for store in self.stores
        )
        if node in self.stores:
            # Only the address of the links and renewals changes; the driver keeps using the API's.
            command[command.index("--listen") + 1] = f"{get_address(self.machines[node])}:{LINK_PORT}"
            command += ["--advertise", f"{node}.test:{LINK_PORT}"] * self.has_names
        return command

    def replace_machine(self, store):
        self.stop_nodes(store, signal_number=signal.SIGTERM)
        self.replace_disk(store)
        self.clear_runtime_directories(store)
        self.machines[store] = NEW_MACHINES[store]
        self.write_hosts_file()
        self.start_nodes(store)

        def is_replaced():
            sets = self.get_status().get("lease", {}).get("witness_sets", [])
            is_healthy = any(
                item["state"] == "current" and all(member["is_healthy"] for member in item["members"]) for item in sets
            )
            return is_healthy and self.fetch_monitoring(store, "/readyz")[0] == 200

        if wait_until(is_replaced, 20) is None:
            raise RuntimeError(f"{store} did not rejoin within 20 s")


def check_traffic():
    with NamedCluster(has_names=not IS_CONTROL) as cluster:
        cluster.create_vm("web", "host-0", [build_rule("service", 1000)])
        for store in NEW_MACHINES:
            cluster.replace_machine(store)
        is_forwarded = lambda: cluster.is_forwarded("host-0", "web", 1000)
        if wait_until(lambda: not is_forwarded(), OBSERVATION_SECONDS) is None:
            return []
        outage = wait_until(is_forwarded, 40)
        return [
            f"host-0 dropped all traffic for {'over 40' if outage is None else round(outage)} s while every store node was ready"
        ]


run_case(check_traffic)
