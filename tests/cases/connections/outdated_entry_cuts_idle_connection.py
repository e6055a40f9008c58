#!/usr/bin/env python3
"""An outdated entry cuts an established outbound TCP connection, although its rule stays and no rule has ever allowed the reverse.

Trigger: a cutover to a target whose agent has died is reverted, so the guest stays on the source. Before the next segment of an idle
    connection, the tenant adds an unrelated UDP rule.
Expected (docs/promises.md, Connections: a tracked connection survives the changes that permit it): both directions are forwarded.
Got: `connection_revoked` in both directions, until the entry expires.
--restart: no rule changes. The source's agent is restarted with SIGTERM before the next segment.
--placed: no rule changes, and no migration. The VM is placed on its own host again while that host's agent restarts. docs/architecture.md,
    TCP entries on two hosts, says that an entry is current again if the rules deny the reverse and have not changed.
--control: leaves out the rule, the restart or the placement.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.gaps import SERVICE_PORT, exchange_segments, open_tcp_connection, place_vm, wait_for_gate
from driver.rules import EGRESS_RULE, build_rule

SOURCE, TARGET = "host-0", "host-1"
VM_PORT = 20000


def revert_cutover(cluster):
    epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": TARGET})["epoch"]
    cluster.stop_nodes(TARGET)
    status, reply = cluster.send_request("POST", "/v1/vms/vm/migration/cutover?wait=false", {"epoch": epoch})
    require(status == 202, f"the cutover returned {status}: {reply}")
    cluster.call_api("POST", "/v1/vms/vm/migration/abort", {"epoch": epoch, "reverts_cutover": True})


def list_violations():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", SOURCE, [EGRESS_RULE])
        open_tcp_connection(SOURCE, VM_PORT)
        if "--placed" in sys.argv:
            cluster.stop_nodes(SOURCE, signal_number=signal.SIGTERM)
            if not IS_CONTROL:
                place_vm(cluster, "vm", SOURCE, waits=False)
            cluster.start_nodes(SOURCE)
        else:
            revert_cutover(cluster)
            if "--restart" in sys.argv and not IS_CONTROL:
                cluster.stop_nodes(SOURCE, signal_number=signal.SIGTERM)
                cluster.start_nodes(SOURCE)
            elif not IS_CONTROL:
                cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("service", SERVICE_PORT)]})
        wait_for_gate(SOURCE)
        verdicts = exchange_segments(SOURCE, VM_PORT)
        return [f"the segments of the peer and the guest got {verdicts}"] if set(verdicts) != {"forwarded"} else []


run_case(list_violations)
