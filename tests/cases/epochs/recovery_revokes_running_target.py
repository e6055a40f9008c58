#!/usr/bin/env python3
"""Source recovery takes the gate from a target that holds the handoff, because it trusts stale approval ages.

Trigger: the leader is cut off from the dedicated witnesses, which keep renewing both hosts. The hypervisor cuts a staged
migration over with `local release`, so the VM runs on host-1. host-0's agent then restarts while host-1 stalls for 0.3 s.
Expected: "A target that holds a handoff keeps forwarding" (docs/architecture.md), and another host's failure drops no
traffic on a healthy host (P6).
Got: the store witnesses last approved host-1 at its start, so the leader takes it for silent and does not wait for its
report. It revokes host-1 and opens the gate on host-0, where the VM no longer runs.
--control leaves out the partition.
"""

import signal
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.probes import FORWARDED, Prober
from driver.rules import ALLOW_RULE, ALLOWED_PORT
from driver.waiting import wait_until

OBSERVATION_SECONDS = 8


def restart_source_after_release():
    with Cluster(relay_count=2, witness_count=3, settle_seconds=6) as cluster:
        cluster.create_vm("vm", "host-0", [ALLOW_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        leader = cluster.get_status()["leader"]
        links = [(leader, witness) for witness in cluster.witnesses]
        cluster.block_links([] if IS_CONTROL else links + [link[::-1] for link in links])
        time.sleep(4)
        if cluster.call_agent("host-0", "POST", "/v1/vms/vm/release", {"epoch": epoch}) != 200:
            raise RuntimeError(f"the release of epoch {epoch} was refused")
        if wait_until(lambda: cluster.is_forwarded("host-1", "vm", ALLOWED_PORT), 5) is None:
            raise RuntimeError("host-1 did not forward within 5 s of the release")
        time.sleep(0.3)
        cluster.stop_nodes("host-0")
        cluster.signal_nodes(signal.SIGSTOP, "host-1")
        cluster.start_nodes("host-0")
        time.sleep(0.3)
        cluster.signal_nodes(signal.SIGCONT, "host-1")
        probers = [Prober(cluster, host, "vm", 0.02) for host in cluster.hosts]
        time.sleep(OBSERVATION_SECONDS)
        for prober in probers:
            prober.stop()
        source_count = sum(verdict == FORWARDED for _, verdict in probers[0].samples)
        drop_count = len(probers[1].list_drop_times())
        return drop_count > 0, (
            f"host-1 dropped {drop_count} of {len(probers[1].samples)} permitted probes in {OBSERVATION_SECONDS} s, "
            f"and host-0 forwarded {source_count}"
        )


run_case(restart_source_after_release)
