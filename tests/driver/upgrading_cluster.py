"""A cluster in which each node runs either release 0.3 ($EPOCHWALL_0_3_BINARY) or this release."""

import os
import signal

from driver.cluster import Cluster
from driver.environment import FEATURE_LEVEL
from driver.errors import require
from driver.waiting import wait_until


class UpgradingCluster(Cluster):
    """Release 0.3 creates the cluster and runs every node, until `upgrade_nodes`. Client commands are of this release."""

    def __init__(self, **options):
        super().__init__(has_metrics=True, **options)
        self.previous_binary, self.upgraded_nodes = os.environ["EPOCHWALL_0_3_BINARY"], set()

    def __enter__(self):
        self.current_binary, self.binary = self.binary, self.previous_binary
        super().__enter__()
        self.binary = self.current_binary
        return self

    def build_command(self, node):
        _, *arguments = super().build_command(node)
        return [self.current_binary if node in self.upgraded_nodes else self.previous_binary, *arguments]

    def restart_node(self, node):
        self.stop_nodes(node, signal_number=signal.SIGTERM)
        self.start_nodes(node)
        self.forget_connections()
        is_ready = lambda: self.fetch_monitoring(node, "/readyz")[0] == 200
        require(wait_until(is_ready, 40) is not None, f"{node} is not ready 40 s after its restart")

    def upgrade_nodes(self, *nodes):
        for node in nodes:
            self.upgraded_nodes.add(node)
            self.restart_node(node)

    def upgrade_stores(self):
        """Steps 3 to 5 of "From release 0.3" in docs/operations.md."""
        self.upgrade_nodes(*self.stores)
        has_current_level = lambda: self.get_status().get("feature_level") == FEATURE_LEVEL
        require(wait_until(has_current_level, 30) is not None, f"the feature level is not {FEATURE_LEVEL} after 30 s")
        if self.witnesses:
            has_fixed_slots = lambda: self.get_status()["lease"]["witness_slots"]["state"] == "fixed"
            require(wait_until(has_fixed_slots, 30) is not None, "the witness slots are not fixed after 30 s")

    def upgrade_cluster(self):
        """Steps 3 to 7, with a restart of each agent in place of a reload."""
        self.upgrade_stores()
        self.upgrade_nodes(*self.witnesses, *self.relays, *self.hosts)
        has_upgraded_hosts = lambda: all(self.get_host(host)["feature_level"] == FEATURE_LEVEL for host in self.hosts)
        require(
            wait_until(has_upgraded_hosts, 30) is not None, f"a host lacks feature level {FEATURE_LEVEL} after 30 s"
        )
        self.wait_until_ready()
