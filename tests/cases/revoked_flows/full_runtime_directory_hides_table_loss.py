#!/usr/bin/env python3
"""A table that a crash loses from private memory is not counted as lost, and its recorded rules are deleted.

Trigger: the runtime directory's tmpfs is full when a VM gets its first flow, an inbound one. Its rule is removed with 200. The
agent crashes and starts again, and the guest sends on the flow.
Expected (Connections): the peer's datagrams are still dropped.
Got: they are forwarded, as replies in an outbound flow.
--control: the tmpfs has space. --later-revocation: the rule is removed only after the guest has sent.
--no-inodes: the tmpfs has free blocks but no free inode. --other-vm: another VM has a table that is kept.
--partial-table: the tmpfs fills up after the table has got its file, which then cannot grow.
"""

import contextlib
import itertools
import os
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
MOUNT_POINT = "/dev/shm/run"
IS_PARTIAL = "--partial-table" in sys.argv


def fill_file_system():
    with contextlib.suppress(OSError):
        for index in itertools.count():
            with open(f"{MOUNT_POINT}/filler-{index}", "wb", buffering=0) as filler:
                while "--no-inodes" not in sys.argv:
                    filler.write(bytes(4096))


def check_case():
    os.mkdir(MOUNT_POINT)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,nr_inodes=100", "tmpfs", MOUNT_POINT], check=True)
    with Cluster(
        relay_count=0, host_count=1, node_flags={"host-0": ["--runtime-directory", f"{MOUNT_POINT}/agent"]}
    ) as cluster:

        def send_reply(vm_port):
            return cluster.send_probe("host-0", "vm", vm_port, EGRESS)[0] == FORWARDED

        def remove_rule():
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})

        if "--other-vm" in sys.argv:
            cluster.create_vm("other", "host-0", [build_rule("service", VM_PORT)])
            require(cluster.is_forwarded("host-0", "other", VM_PORT), "the other VM has no flow")
        if not IS_CONTROL and not IS_PARTIAL:
            fill_file_system()
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), EGRESS_RULE])
        if IS_PARTIAL:
            require(send_reply(VM_PORT + 1), "the table has no flow")
            if not IS_CONTROL:
                fill_file_system()
            require(all(send_reply(port) for port in range(6000, 6200)), "the table did not grow")
        require(cluster.is_forwarded("host-0", "vm", VM_PORT), "no flow opened")
        if "--later-revocation" not in sys.argv:
            remove_rule()
        time.sleep(1.5)
        cluster.stop_nodes("host-0")
        cluster.start_nodes("host-0")
        require(wait_until(lambda: send_reply(VM_PORT + 1), 20) is not None, "the gate did not open")
        send_reply(VM_PORT)
        if "--later-revocation" in sys.argv:
            remove_rule()
        is_forwarded = cluster.is_forwarded("host-0", "vm", VM_PORT)
        return is_forwarded, f"host-0 {'forwards' if is_forwarded else 'drops'} the revoked flow"


run_case(check_case)
