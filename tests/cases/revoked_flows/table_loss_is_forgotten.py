#!/usr/bin/env python3
"""A lost table counts as complete, so an inbound UDP stream reopens as an outbound one and outlives its rule.

Trigger: a VM migrates after the backup, the store is restored, and `cluster reconcile` runs over 60 s after the hosts' return.
The guest sends on its stream, within the stream's timeout, and the ingress rule is removed with 200.
Expected (Connections; docs/packets.md, A lost table): the peer's datagrams are dropped.
Got: they are forwarded. --control: `cluster reconcile` runs at once.
In place of the restore, the agent crashes and loses its runtime directory, and then (--control leaves that out):
  --crash: the next process crashes before it has a session. --take-over: that process is reloaded.
  --late-table: the VM migrates, and the guest sends before its table arrives.
--restart: the agent also restarts just before the reconciliation.
"""

import shutil
import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

VM_PORT = 5000


class RuntimeDirectoryCluster(Cluster):
    def build_command(self, node):
        flags = ["--runtime-directory", f"/dev/shm/{node}"] if node.startswith("host") else []
        return super().build_command(node) + flags

    def send_reply(self, host, vm_port=VM_PORT):
        return self.send_probe(host, "vm", vm_port, EGRESS)[0] == FORWARDED

    def wait_for_gate(self, host):
        require(wait_until(lambda: self.send_reply(host, VM_PORT + 1), 20) is not None, "the gate did not open")

    def open_stream(self, host):
        for delay in (2.2, 0):
            require(self.is_forwarded(host, "vm", VM_PORT) and self.send_reply(host), "the stream did not open")
            time.sleep(delay)


def restore_store(cluster, is_control):
    backup_file = cluster.take_backup("backup")
    cluster.migrate_vm("vm", "host-1")
    cluster.open_stream("host-1")
    cluster.restore_backup(backup_file, "--confirm-stopped", "--resume-with-old-rules")
    cluster.wait_until_ready()
    time.sleep(0 if is_control else 62)
    if "--restart" in sys.argv and not is_control:
        cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        cluster.start_nodes("host-1")
        cluster.wait_until_ready()
    require(cluster.run_reconciliation().returncode == 0, "the reconciliation failed")
    return "host-1"


def crash_agent(cluster, is_control):
    cluster.open_stream("host-0")
    cluster.stop_nodes("host-0")
    shutil.rmtree("/dev/shm/host-0")
    if "--late-table" in sys.argv:
        cluster.start_nodes("host-0")
        cluster.wait_for_gate("host-0")
        cluster.block_links([] if is_control else [("host-0", "host-1"), ("host-1", "host-0")])
        cluster.send_request("POST", "/v1/vms/vm/migration?timeout_ms=1000", {"target": "host-1"})
        epoch = cluster.call_api("GET", "/v1/vms/vm")["migration"]["epoch"]
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        cluster.wait_for_gate("host-1")
        cluster.send_reply("host-1")
        cluster.block_links([])
        time.sleep(12)
        return "host-1"
    cluster.isolate_nodes("host-0")
    cluster.start_nodes("host-0")
    time.sleep(1)
    if not is_control and "--crash" in sys.argv:
        cluster.stop_nodes("host-0")
        cluster.start_nodes("host-0")
    elif not is_control:
        cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-0"))
    cluster.block_links([])
    return "host-0"


def check_case():
    with RuntimeDirectoryCluster(relay_count=0, witness_count=3, lease_ms=2000, settle_seconds=1) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        has_crash = {"--crash", "--take-over", "--late-table"} & set(sys.argv)
        host = (crash_agent if has_crash else restore_store)(cluster, IS_CONTROL)
        cluster.wait_for_gate(host)
        require(cluster.send_reply(host), "a permitted datagram was dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        is_forwarded = cluster.is_forwarded(host, "vm", VM_PORT)
        return is_forwarded, f"{host} {'forwards' if is_forwarded else 'drops'} the revoked stream"


run_case(check_case)
