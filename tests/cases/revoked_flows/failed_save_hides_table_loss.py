#!/usr/bin/env python3
"""A stop that cannot save a table still removes `unsaved-tables`, so the next process detects no loss.

Trigger: an inbound UDP flow's rule is removed with 200. The data disk is full at SIGTERM, and the runtime directory does not
outlive the stop, as in a container. The guest sends on the flow after the next start.
Expected (Connections): the peer's datagrams are still dropped.
Got: they are forwarded, as replies in an outbound flow.
--control: the disk is not full. --crash: SIGKILL replaces SIGTERM, which passes.
"""

import contextlib
import os
import shutil
import signal
import subprocess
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
RUNTIME_DIRECTORY = "/dev/shm/host-0"
DISK_DIRECTORY = "/dev/shm/disk"


class SmallDiskCluster(Cluster):
    def get_data_directory(self, node):
        return f"{DISK_DIRECTORY}/agent" if node == "host-0" else super().get_data_directory(node)

    def build_command(self, node):
        return super().build_command(node) + (["--runtime-directory", RUNTIME_DIRECTORY] if node == "host-0" else [])


def check_case():
    os.mkdir(DISK_DIRECTORY)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", DISK_DIRECTORY], check=True)
    with SmallDiskCluster(relay_count=0, host_count=1) as cluster:

        def send_reply(vm_port):
            return cluster.send_probe("host-0", "vm", vm_port, EGRESS)[0] == FORWARDED

        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        require(cluster.is_forwarded("host-0", "vm", VM_PORT), "no flow opened")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        time.sleep(1.5)
        with open(f"{DISK_DIRECTORY}/filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
            while not IS_CONTROL:
                filler.write(bytes(4096))
        cluster.stop_nodes("host-0", signal_number=signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM)
        shutil.rmtree(RUNTIME_DIRECTORY)
        os.remove(f"{DISK_DIRECTORY}/filler")
        cluster.start_nodes("host-0")
        require(wait_until(lambda: send_reply(VM_PORT + 1), 20) is not None, "the gate did not open")
        is_reopened = send_reply(VM_PORT) and cluster.is_forwarded("host-0", "vm", VM_PORT)
        return is_reopened, f"host-0 {'forwards' if is_reopened else 'drops'} the revoked flow"


run_case(check_case)
