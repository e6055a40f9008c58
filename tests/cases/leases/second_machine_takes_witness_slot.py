#!/usr/bin/env python3
"""A second machine takes a running witness's name, and a revocation is acknowledged while a cut-off host forwards.

Trigger: witness-0 and witness-1 are cut off with host-0. Another machine starts with the certificate and the advertised
address of witness-0, as after a DNS update that the host has not seen. The rule is then revoked.
Expected (P1, P2): the second machine is refused, so the revocation waits until the first is stopped and the operator has
attested that.
Got: the leader fences the host at the second machine and witness-2, and answers 200 `enforced`.
--control: no second machine starts.
--changed-address: `cluster set-witnesses` first gives the slot the second machine's own address, at which that starts.
"""

import shutil
import sys
import time

from driver.addresses import LINK_PORT, format_members, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import WITNESSES, Cluster
from driver.rules import ALLOW_RULE, ALLOWED_PORT

SECOND_MACHINE = "witness-3"
OBSERVATION_SECONDS = 5


def list_violations():
    with Cluster(relay_count=0, host_count=1, witness_count=3, spare_store_count=0, lease_ms=2000) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        cluster.witnesses = [*cluster.witnesses, SECOND_MACHINE]
        cluster.isolate_nodes("host-0", "witness-0", "witness-1")
        if not IS_CONTROL:
            for suffix in ("pem", "key"):
                shutil.copy(
                    cluster.certificates / f"witness-0.{suffix}", cluster.certificates / f"{SECOND_MACHINE}.{suffix}"
                )
            if "--changed-address" in sys.argv:
                slots = [f"witness-0={get_address(SECOND_MACHINE)}:{LINK_PORT}", *format_members(WITNESSES[1:])]
                cluster.run_client("cluster", "set-witnesses", *slots, "--confirm-images-destroyed")
                cluster.start_nodes(SECOND_MACHINE)
                time.sleep(2 * cluster.lease)
                cluster.stop_nodes(SECOND_MACHINE)
            cluster.start_nodes(SECOND_MACHINE, flags=["--advertise", f"{get_address('witness-0')}:{LINK_PORT}"])
        time.sleep(cluster.lease)
        status, reply = cluster.send_request("PUT", "/v1/policies/acme.vm?timeout_ms=10000", {"rules": []})
        print("revocation:", status, reply)
        if status != 200 and not IS_CONTROL:
            cluster.stop_nodes("witness-0")
            cluster.run_client("cluster", "replace-witness", "witness-0", "--confirm-stopped")
            status, reply = cluster.send_request("GET", f"/v1/changes/{reply['revision']}?timeout_ms=30000")
            if status != 200:
                return [f"after the replacement, the revocation returned {status}: {reply}"]
        seconds = cluster.measure_forwarding("host-0", "vm", ALLOWED_PORT, OBSERVATION_SECONDS) if status == 200 else 0
        return [f"host-0 forwarded under the revoked rule for {seconds:.0f} of {OBSERVATION_SECONDS} s"] * (seconds > 0)


run_case(list_violations)
