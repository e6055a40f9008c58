"""A cluster for the cases of the replicated store."""

import os
import re
import subprocess

from driver.addresses import LINK_PORT, format_link_addresses, get_address, get_role
from driver.cluster import Cluster
from driver.processes import replace_option


class StoreCluster(Cluster):
    """`pool_size` store nodes have certificates. `store_lists` maps a node to its `--stores`, by default the first voters."""

    def __init__(self, store_count=3, pool_size=None, relay_count=0, host_count=0, store_lists=None, **options):
        spare_store_count = (pool_size or store_count) - store_count
        options.setdefault("has_metrics", True)
        super().__init__(
            store_count, relay_count, host_count, spare_store_count=spare_store_count, settle_seconds=0, **options
        )
        self.store_lists, self.first_voters = store_lists or {}, list(self.stores)

    def build_command(self, node):
        command = super().build_command(node)
        if get_role(node) != "store":
            return command
        return replace_option(command, "--stores", format_link_addresses(self.store_lists.get(node, self.first_voters)))

    def is_serving(self, live_host_count):
        return all(map(self.is_ready, self.stores)) and self.get_status().get("live_host_count") == live_host_count

    def fetch_bytes(self, store, path, timeout=2):
        """Returns (status, body). Status 0 means that no response arrived."""
        status, content = self.send_bytes("GET", path, store=store, timeout=timeout)
        return status, content if status else b""

    def is_ready(self, store):
        return self.fetch_bytes(store, "/readyz")[0] == 200

    def get_raft_metrics(self, store):
        text = self.fetch_monitoring(store, "/metrics")[1]
        return {name: int(float(value)) for name, value in re.findall(r"^epochwall_raft_(\w+) (\S+)$", text, re.M)}


MOVED_STORES = ["store-1", "store-2"]


class MovingCluster(StoreCluster):
    """With `has_moved`, MOVED_STORES start with new link addresses."""

    has_moved = False

    def build_command(self, node):
        command = super().build_command(node)
        for store in MOVED_STORES if self.has_moved else []:
            old_address = get_address(store)
            new_address = old_address.replace("127.1.", "127.5.")
            command = [part.replace(f"{old_address}:{LINK_PORT}", f"{new_address}:{LINK_PORT}") for part in command]
        return command


class TmpfsCluster(StoreCluster):
    """Each data directory is a tmpfs. A subclass sets `disk_size`."""

    def __enter__(self):
        for directory in map(self.get_data_directory, self.stores):
            directory.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.disk_size}", "tmpfs", directory], check=True)
        return super().__enter__()

    def __exit__(self, *arguments):
        self.stop_nodes(*self.processes)
        for directory in filter(os.path.ismount, map(self.get_data_directory, self.stores)):
            subprocess.run(["umount", directory], check=True)
        super().__exit__(*arguments)
