#!/usr/bin/env python3
"""Trigger: the operator replaces the three voters, one at a time, as in "Replace a voter" of docs/operations.md. That section
asks for a change of the relays' `stores` only; this cluster has no dedicated relays. The witnesses keep running.
Expected (docs/security.md): the witnesses, which follow the new voters and stay healthy, renew their certificates.
Got: they ask only the removed nodes, and their certificates expire. After the next rolling restart of the store nodes no
dedicated witness is left.
Control: no voter is replaced.
"""

import signal
import time

from driver.addresses import LINK_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster

WITNESS_VALIDITY_S = 70


class VoterCluster(Cluster):
    """Gives the witnesses short certificates, and the addresses of the first three voters only."""

    def issue_certificates(self, role, *arguments):
        flags = ["--validity", f"{WITNESS_VALIDITY_S}s"] if role == "witness" else []
        return super().issue_certificates(role, *flags, *arguments)

    def build_command(self, node):
        command = super().build_command(node)
        if node.startswith("witness"):
            command[command.index("--stores") + 1] = ",".join(
                f"{get_address(store)}:{LINK_PORT}" for store in self.store_pool[:3]
            )
        return command


def check_renewal():
    cluster = VoterCluster(
        relay_count=0, host_count=1, witness_count=3, lease_ms=2000, settle_seconds=1, has_metrics=True
    )
    cluster.store_pool = [f"store-{index}" for index in range(6)]
    cluster.do_stores_list_pool = True
    start_time = time.monotonic()
    with cluster:
        for old_store, new_store in (
            [] if IS_CONTROL else zip(cluster.store_pool[:3], cluster.store_pool[3:], strict=False)
        ):
            cluster.start_nodes(new_store)
            time.sleep(1)
            cluster.run_client("cluster", "add-voter", new_store)
            cluster.stores.append(new_store)
            cluster.run_client("cluster", "remove-voter", old_store)
            cluster.stores.remove(old_store)
            time.sleep(1)
            cluster.stop_nodes(old_store, signal_number=signal.SIGTERM)
            cluster.wait_until_ready()
        print(f"the voters are {cluster.stores} after {time.monotonic() - start_time:.0f} s")
        time.sleep(max(0, start_time + WITNESS_VALIDITY_S + 5 - time.monotonic()))
        print(cluster.run_cli("cluster", "status").stdout, cluster.run_cli("cluster", "certificates").stdout)
        print(*cluster.read_log("witness-0").splitlines()[-2:], sep="\n")
        unrenewed = [node for node in cluster.witnesses if not (cluster.certificates / f"{node}.pem.renewed").exists()]
        for store in cluster.stores:
            cluster.stop_nodes(store, signal_number=signal.SIGTERM)
            cluster.start_nodes(store)
            time.sleep(2)
        time.sleep(3)
        link_counts = [cluster.read_metrics(node)["witness_store_links"] for node in cluster.witnesses]
        return [
            f"the certificates of {unrenewed} expired; after a rolling restart of the store nodes, "
            f"the witnesses have {link_counts} store links"
        ] * bool(unrenewed)


run_case(check_renewal)
