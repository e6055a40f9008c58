#!/usr/bin/env python3
"""A restore stops the ageing of the revocations before it, so a gap drops DNS for up to two UDP timeouts after them.

Trigger: a VM's observe mode ends. Shortly before its UDP timeout (50 s, not 180 s) has passed, the VM is unplaced and placed again, and the
    store is restored from a backup that lacks no change. The VM stays on its host.
Expected (docs/packets.md, Gaps: a packet whose reverse has "not been `allow` within the timeout" is judged as without a gap, and a restore
    that keeps the VM on its host causes no gap): 1.5 timeouts after the end of observe mode, the queries are forwarded.
Got: `connection_revoked`, until the gap ends.
--control: the store is not restored.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.gaps import build_timeout_flags, create_gap, list_query_violations, sleep_until, wait_for_gate
from driver.rules import EGRESS_RULE
from driver.waiting import read_clock

TIMEOUT_SECONDS = 50


def list_violations():
    flags = build_timeout_flags(TIMEOUT_SECONDS)
    with Cluster(relay_count=2, witness_count=3, lease_ms=2000, node_flags=flags) as cluster:
        cluster.create_vm("vm", "host-0", [EGRESS_RULE], mode="observe")
        cluster.call_api("PATCH", "/v1/vms/vm", {"mode": "enforce"})
        ended_at = read_clock()
        sleep_until(ended_at + 0.9 * TIMEOUT_SECONDS)
        create_gap(cluster, "vm", "host-0")
        gap_end = read_clock() + TIMEOUT_SECONDS
        if not IS_CONTROL:
            cluster.restore_backup(cluster.take_backup("backup"))
            cluster.wait_until_ready(timeout=90)
            wait_for_gate("host-0")
        sleep_until(ended_at + 1.5 * TIMEOUT_SECONDS)
        require(read_clock() < gap_end - 2, "the restore has outlasted the gap")
        return list_query_violations("host-0", "vm", f"{read_clock() - ended_at:.0f} s after observe mode ended")


run_case(list_violations)
