"""A cluster for the cases of the replicated store."""

import re

from driver.addresses import format_link_addresses, get_role
from driver.cluster import Cluster
from driver.processes import replace_option


class StoreCluster(Cluster):
    """`pool_size` store nodes have certificates. `store_lists` maps a node to its `--stores`, by default the first voters."""

    def __init__(self, store_count=3, pool_size=None, relay_count=0, host_count=0, store_lists=None, **options):
        spare_store_count = (pool_size or store_count) - store_count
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
        text = self.fetch_bytes(store, "/metrics")[1].decode()
        return {name: int(float(value)) for name, value in re.findall(r"^epochwall_raft_(\w+) (\S+)$", text, re.M)}
