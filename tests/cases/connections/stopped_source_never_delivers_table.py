#!/usr/bin/env python3
"""A source that stops gracefully while its target is unreachable never delivers its saved table, and connections are lost.

Trigger: a migration is staged. Both agents are restarted with SIGTERM, as in a rolling restart: the target's stops first, the guest opens
    a TCP connection, and the source's stops. The orchestrator cuts over, and both agents start again.
Expected (docs/architecture.md, A live migration: the target admits a late table for 16 minutes, the source "keeps the table and retries
    for as long", and "both continue after a takeover, a stop or a crash of their agent"; docs/packets.md, Gaps: "a graceful stop of its
    source" and "an agent's restart with its saved table" cause no gap): the connection passes on the target once both hosts are healthy.
Got: the peer's segments get `no_matching_rule`, and the list of connections stays incomplete. The source discards the table after 60 s.
--control: the source's agent keeps running.
"""

import signal

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.gaps import exchange_segments, is_table_complete, open_tcp_connection, wait_for_gate
from driver.rules import EGRESS_RULE
from driver.waiting import wait_until

SOURCE, TARGET = "host-0", "host-1"
VM_PORT, DELIVERY_TIMEOUT_SECONDS = 20000, 70


def list_violations():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", SOURCE, [EGRESS_RULE])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": TARGET})["epoch"]
        stopped_sources = [] if IS_CONTROL else [SOURCE]
        cluster.stop_nodes(TARGET, signal_number=signal.SIGTERM)
        open_tcp_connection(SOURCE, VM_PORT)
        cluster.stop_nodes(*stopped_sources, signal_number=signal.SIGTERM)
        status, reply = cluster.send_request("POST", "/v1/vms/vm/migration/cutover?wait=false", {"epoch": epoch})
        require(status == 202, f"the cutover returned {status}: {reply}")
        cluster.start_nodes(TARGET, *stopped_sources)
        cluster.wait_until_ready()
        wait_for_gate(TARGET)
        elapsed = wait_until(lambda: is_table_complete(cluster), DELIVERY_TIMEOUT_SECONDS, 1)
        print(f"the table was complete after {elapsed} s")
        verdicts = exchange_segments(TARGET, VM_PORT)
        return [f"the segments of the peer and the guest got {verdicts}"] if set(verdicts) != {"forwarded"} else []


run_case(list_violations)
