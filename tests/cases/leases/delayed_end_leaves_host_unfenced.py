#!/usr/bin/env python3
"""False `200 enforced` and two forwarders, without a time limit: a delayed `End` ends a session that a successor uses.

Trigger: both relays are paused. host-0's agent gets SIGTERM, so its `End` waits in their sockets, and 0.3 s later its
replacement starts with --take-over. A VM is placed on host-0 through a store node's relay. host-0 is then cut off from
the relays and store nodes, but not from the dedicated witnesses, and the relays resume.
Expected: a revocation and a move wait until host-0's lease has ended, and host-0 then forwards nothing (P1, P2, P3).
Got: the log ends the session without a floor, so the witnesses keep renewing it. The revocation and the move return 200
at once, and host-0 forwards the revoked port under the old epoch for as long as it is cut off.
--control starts the replacement after the old process has exited.
"""

import itertools
import signal
import time

from driver.addresses import LINK_PORT, get_address
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import FORWARDED
from driver.rules import ALLOW_RULE, ALLOWED_PORT, build_rule
from driver.waiting import read_clock

OBSERVATION_SECONDS = 20
OTHER_PORT = ALLOWED_PORT + 1


def deliver_end_after_takeover():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        store_seeds = ",".join(f"{get_address(store)}:{LINK_PORT}" for store in cluster.stores)
        replacement_flags = ["--take-over", "--relays", store_seeds]
        cluster.signal_nodes(signal.SIGSTOP, *cluster.relays)
        predecessor = cluster.processes["host-0"]
        predecessor.send_signal(signal.SIGTERM)
        predecessor.wait() if IS_CONTROL else time.sleep(0.3)
        cluster.start_nodes("host-0", flags=replacement_flags)
        predecessor.wait()
        time.sleep(0.2)
        # A fix may refuse the takeover. A supervisor then starts the agent again.
        if cluster.processes["host-0"].poll() is not None:
            cluster.start_nodes("host-0", flags=replacement_flags)
        cluster.create_vm("vm", "host-0", [ALLOW_RULE, build_rule("other", OTHER_PORT)])
        if not cluster.is_forwarded("host-0", "vm", ALLOWED_PORT):
            raise RuntimeError("host-0 does not forward after the placement")
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        links = [("host-0", node) for node in cluster.relays + cluster.stores]
        cluster.block_links(links + [link[::-1] for link in links])
        cluster.signal_nodes(signal.SIGCONT, *cluster.relays)
        time.sleep(0.5)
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
            f"the revocation returned 200 after {revocation[2]:.2f} s, and the move after {move[2]:.2f} s; host-0 then forwarded "
            f"{revoked_count} revoked connections over {last_seconds:.1f} s, and both hosts forwarded in {overlap_count} probes"
        )


run_case(deliver_end_after_takeover)
