#!/usr/bin/env python3
"""A rule version that a full data disk refused is never recorded, so the file names a replaced version as the current one.

Trigger: the data disk is full during one edit, which replaces a rule for all inbound UDP by one for port 5000. The disk has space
again. After more than the UDP timeouts, the agent crashes and loses its runtime directory.
Expected (P6; docs/packets.md, A lost table): the guest's DNS queries pass, because the old version's flows have expired.
Got: `connection_revoked`, for one UDP timeout after the agent's start.
--control: the disk is not full.
--revoke: checks instead that a flow to port 5000 of a rule that this edit added, and a later one removed, stays revoked (Connections).
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED, VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

RUNTIME_DIRECTORY = "/dev/shm/host-0"
DISK_DIRECTORY = "/dev/shm/disk"
UDP_TIMEOUT_SECONDS = 8


class SmallDiskCluster(Cluster):
    def get_data_directory(self, node):
        return f"{DISK_DIRECTORY}/agent" if node == "host-0" else super().get_data_directory(node)

    def build_command(self, node):
        flags = ["--runtime-directory", RUNTIME_DIRECTORY]
        flags += [f"--{name}-timeout-seconds={UDP_TIMEOUT_SECONDS}" for name in ("udp", "udp-answered")]
        return super().build_command(node) + (flags if node == "host-0" else [])


def check_case():
    has_revocation = "--revoke" in sys.argv
    os.mkdir(DISK_DIRECTORY)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", DISK_DIRECTORY], check=True)
    with SmallDiskCluster(relay_count=0, host_count=1) as cluster:
        cluster.create_vm("vm", "host-0", [EGRESS_RULE] + [build_rule("all-udp", "1-65535")] * (not has_revocation))
        time.sleep(1.5)
        with open(f"{DISK_DIRECTORY}/filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
            while not IS_CONTROL:
                filler.write(bytes(4096))
        cluster.call_api("PUT", "/v1/policies/acme.vm", {"rules": [build_rule("service", 5000), EGRESS_RULE]})
        time.sleep(1.5)
        os.remove(f"{DISK_DIRECTORY}/filler")
        time.sleep(UDP_TIMEOUT_SECONDS + 3)
        require(cluster.is_forwarded("host-0", "vm", 5000), "no flow opened")
        if has_revocation:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        cluster.stop_nodes("host-0")
        shutil.rmtree(RUNTIME_DIRECTORY)
        cluster.start_nodes("host-0")
        is_open = lambda: cluster.send_probe("host-0", "vm", 0, EGRESS)[0] == FORWARDED
        require(wait_until(is_open, 5) is not None, "the gate did not open")
        if has_revocation:
            cluster.send_probe("host-0", "vm", 5000, EGRESS)
            is_forwarded = cluster.is_forwarded("host-0", "vm", 5000)
            return is_forwarded, f"host-0 {'forwards' if is_forwarded else 'drops'} the revoked flow"
        verdict = VERDICT_NAMES[cluster.send_probe("host-0", "vm", 40001, EGRESS, 53)[0]]
        return verdict != "forwarded", f"the verdict of a permitted DNS query is {verdict}"


run_case(check_case)
