#!/usr/bin/env python3
"""Two hosts forward one VM: an agent that takes over from a stopping source reopens the epoch that it had released.

Trigger: a migration is staged, and the store nodes lose power. The hypervisor cuts over with `local release`, which needs
no store, so host-1 forwards at the new epoch. host-0's agent then gets SIGTERM, and 0.3 s later its replacement starts
with --take-over, while the old process still waits for its session to end. The store nodes return.
Expected: host-0 never forwards the VM again, because a newer epoch has opened (P3).
Got: the stopping agent has forgotten that it released the epoch, but passes its session on. The store sends the new agent
its state, in which that epoch is still active, and both hosts forward until the orchestrator calls the cutover.
--control starts the replacement after the old process has exited.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import FORWARDED
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import read_clock, wait_until

OBSERVATION_SECONDS = 30


def take_over_stopping_source():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.stop_nodes(*cluster.stores)
        cluster.clear_runtime_directories(*cluster.stores)
        if cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", {"epoch": epoch}) != 200:
            raise RuntimeError(f"the release of epoch {epoch} was refused")
        if wait_until(lambda: cluster.is_forwarded("host-1", "vm", ALLOWED_PORT), 5) is None:
            raise RuntimeError("host-1 did not forward within 5 s of the release")
        predecessor = cluster.processes["host-0"]
        predecessor.send_signal(signal.SIGTERM)
        predecessor.wait() if IS_CONTROL else time.sleep(0.3)
        cluster.start_nodes("host-0", flags=["--take-over"])
        predecessor.wait()
        cluster.start_nodes(*cluster.stores)
        time.sleep(1)
        # A fix may refuse the takeover. A supervisor then starts the agent again.
        if cluster.processes["host-0"].poll() is not None:
            cluster.start_nodes("host-0", flags=["--take-over"])
        overlaps, deadline = [], read_clock() + OBSERVATION_SECONDS
        while read_clock() < deadline:
            (target_verdict, target_epoch, _), (source_verdict, source_epoch, _) = (
                cluster.send_probe(host, "vm", ALLOWED_PORT) for host in ["host-1", "host-0"]
            )
            if source_verdict == FORWARDED and source_epoch < epoch:
                overlaps.append((read_clock(), source_epoch, target_epoch if target_verdict == FORWARDED else None))
            time.sleep(0.05)
        if not overlaps:
            return False, f"host-0 forwarded nothing under an epoch below {epoch}"
        _, source_epoch, target_epoch = overlaps[-1]
        return True, (
            f"host-0 forwarded at epoch {source_epoch} for {overlaps[-1][0] - overlaps[0][0]:.1f} s ({len(overlaps)} probes), "
            f"while host-1 forwarded at epoch {target_epoch}"
        )


run_case(take_over_stopping_source)
