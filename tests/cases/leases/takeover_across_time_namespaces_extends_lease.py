#!/usr/bin/env python3
"""False `200 enforced` and two forwarders: a successor in another time namespace misreads the inherited lease deadline.

Trigger: host-0's agent is replaced with --take-over by a process whose CLOCK_BOOTTIME has a negative offset, as in a
container that starts with an uptime of its own. Every clock runs at the true rate. host-0 is then cut off from all nodes.
Expected: the takeover is refused, or host-0 stops forwarding within one lease (P1, P2, P3, Lease).
Got: the deadline is passed as an absolute clock reading, so the lease grows by the offset. A revocation and a move
return 200, and host-0 keeps forwarding the revoked port under the old epoch.
--control uses a time namespace with an offset of 0.
"""

import itertools
import subprocess
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import FORWARDED
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.waiting import read_clock, wait_until

OFFSET_SECONDS = -60
OBSERVATION_SECONDS = 15
OTHER_PORT = ALLOWED_PORT + 1


def take_over_with_clock_offset():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE, build_rule("other", OTHER_PORT)])
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        prefix = ["unshare", "--time", "--fork", "--kill-child", f"--boottime={0 if IS_CONTROL else OFFSET_SECONDS}"]
        subprocess.run([*prefix, "true"], check=True)
        predecessor = cluster.processes["predecessor"] = cluster.processes["host-0"]
        with open(cluster.directory / "host-0.log", "a") as log_file:
            command = [*prefix, *cluster.build_command("host-0"), "--take-over"]
            successor = cluster.processes["host-0"] = subprocess.Popen(command, stdout=log_file, stderr=log_file)
        if wait_until(lambda: predecessor.poll() is not None or successor.poll() is not None, 20) is None:
            raise RuntimeError("the takeover neither completed nor failed within 20 s")
        time.sleep(0.5)
        lease_remaining_ms = cluster.get_agent_status("host-0").get("lease_remaining_ms")
        cluster.isolate_nodes("host-0")
        revocation = cluster.send_timed_request("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        move = cluster.send_timed_request("POST", "/v1/vms/vm/place", {"host": "host-1", "expected_epoch": epoch})
        if (revocation[0], move[0]) != (200, 200):
            raise RuntimeError(f"the revocation returned {revocation}, and the move {move}")
        start, revoked_count, overlap_count, last_seconds = read_clock(), 0, 0, 0
        for remote_port in itertools.takewhile(
            lambda _: read_clock() < start + OBSERVATION_SECONDS, itertools.count(20000)
        ):
            if cluster.send_probe("host-0", "vm", ALLOWED_PORT, remote_port=remote_port)[0] == FORWARDED:
                revoked_count, last_seconds = revoked_count + 1, read_clock() - start
            overlap_count += all(cluster.is_forwarded(host, "vm", OTHER_PORT) for host in ["host-1", "host-0"])
            time.sleep(0.05)
        return revoked_count + overlap_count > 0, (
            f"lease_remaining_ms was {lease_remaining_ms}; after the revocation and the move returned 200, host-0 forwarded "
            f"{revoked_count} revoked connections over {last_seconds:.1f} s, and both hosts forwarded in {overlap_count} probes"
        )


run_case(take_over_with_clock_offset)
