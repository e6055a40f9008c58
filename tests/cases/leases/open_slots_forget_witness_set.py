#!/usr/bin/env python3
"""`store init` names no witness, and every voter returns to a disk from before the witnesses took the open slots.

Trigger: the voters' disks are copied while the cluster is empty. Three witnesses start, and host-0 gets a VM. Those four
are cut off, and the voters and host-1 return with the copies. The VM is then created on host-1.
Expected (P3): the store stays suspended until the operator has restarted the witnesses and attested that. One host forwards.
Got: the store serves at once, and both hosts forward.
--control: the disks are copied after the VM exists, so they name the witnesses.
--late-witnesses: the VM exists first. Expected: the witnesses are refused, and `cluster status` names the remedy.
"""

import re
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.rules import ALLOW_RULE, ALLOWED_PORT, EGRESS_RULE
from driver.waiting import wait_until

SUSPENSION_SECONDS = 15


def get_slots(cluster):
    return cluster.get_status().get("lease", {}).get("witness_slots", {})


def check_late_witnesses(cluster):
    cluster.create_vm("vm", "host-0", [ALLOW_RULE])
    require(wait_until(lambda: get_slots(cluster).get("state") == "fixed", 20) is not None, "the slots stay open")
    cluster.add_witnesses()
    if wait_until(lambda: len(get_slots(cluster).get("refused_witnesses", [])) == 3, 20) is None:
        return [f"the witnesses are not refused: {get_slots(cluster)}"]
    if "cluster set-witnesses" not in cluster.run_cli("cluster", "status", timeout=60).stdout:
        return ["the status names no remedy"]
    cluster.set_witness_slots(cluster.witnesses)
    cluster.wait_until_ready()
    return []


def check_rollback(cluster):
    copy_disks = lambda: {node: cluster.copy_disk(node) for node in (*cluster.stores, "host-1")}
    images = copy_disks()
    cluster.add_witnesses()
    cluster.wait_until_ready()
    cluster.create_vm("vm", "host-0", [ALLOW_RULE])
    wait_until(lambda: get_slots(cluster).get("state", "fixed") == "fixed", 20)
    if IS_CONTROL:
        images = copy_disks()

    cluster.isolate_nodes("host-0", *cluster.witnesses)
    cluster.stop_nodes(*cluster.stores, "host-1")
    cluster.clear_runtime_directories(*cluster.stores)
    for node, image in images.items():
        cluster.replace_disk(node, image)
    cluster.start_nodes(*cluster.stores, "host-1")
    is_serving = lambda: cluster.send_request("GET", "/v1/vms?timeout_ms=500")[0] == 200
    if wait_until(is_serving, SUSPENSION_SECONDS) is None:
        if IS_CONTROL:
            return []
        cluster.stop_nodes(*cluster.witnesses)
        cluster.start_nodes(*cluster.witnesses)
        cluster.run_client(*re.search(r"`epochwall ([^`]*)`", cluster.get_status()["suspension"])[1].split())
        require(wait_until(is_serving, 30) is not None, f"the store does not serve: {cluster.get_status()}")
    # host-1 has lost its tables, so a placed guest has a gap, which drops a UDP flow unless its reverse is permitted too.
    cluster.create_vm("vm", "host-1", [ALLOW_RULE, EGRESS_RULE])
    forwarders = [host for host in cluster.hosts if cluster.is_forwarded(host, "vm", ALLOWED_PORT)]
    return [f"the VM is forwarded by {forwarders}"] * (forwarders != ["host-1"])


def list_violations():
    with Cluster(relay_count=0, host_count=2, spare_store_count=0, lease_ms=2000) as cluster:
        return check_late_witnesses(cluster) if "--late-witnesses" in sys.argv else check_rollback(cluster)


run_case(list_violations)
