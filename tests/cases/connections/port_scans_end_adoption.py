"""Port scans end an adoption early, so `enforce` cuts a permitted connection that the log never reported.

Trigger: a running guest is attached in observe mode with `--adopt-connections 3h`. Nine remote hosts scan its upper 32,768 TCP ports.
The table never fills, because the unanswered entries expire; a short handshake timeout stands in for the hours between scans.
The guest then sends a keepalive on an idle outbound connection, which its rule allows, and the operator sets `enforce`.
Expected (docs/adoption.md): only a restart, a detachment, a migration or an eviction ends the period, so the keepalive adopts the
connection, and its peer's segments pass.
Got: the period has ended without an eviction, and the peer's segment is dropped.
`--control` has one scan.
"""

import time

from driver.addresses import REMOTE_ADDRESS, VM_ADDRESS, VM_MAC
from driver.case import IS_CONTROL, run_case
from driver.dev_cluster import DevCluster
from driver.errors import require
from driver.frames import ACK, EGRESS, INGRESS, build_tcp_frame
from driver.namespaces import create_namespace, create_uplink
from driver.rules import EGRESS_RULE


def check_promise():
    with DevCluster("--agent-argument=--tcp-handshake-timeout-seconds=1", host_count=1, relay_count=0) as cluster:
        create_namespace("guest", "guest-tap", VM_MAC, [])
        create_uplink("uplink")
        cluster.create_vm("guest", "host-0", [EGRESS_RULE], mac=VM_MAC, addresses=[VM_ADDRESS], mode="observe")
        sides = ["--tap", "guest-tap", "--uplink", "uplink"]
        cluster.run_local_command("host-0", "port", "attach", "guest", *sides, "--adopt-connections", "3h")
        for scanner in range(1 if IS_CONTROL else 9):
            syns = (build_tcp_frame(f"198.51.100.{scanner}", VM_ADDRESS, 61000, port) for port in range(32768, 65536))
            cluster.get_verdicts("host-0", "guest", ((frame, INGRESS) for frame in syns))
            time.sleep(2)
        evicted_count = cluster.run_local_command("host-0", "local", "counters", "guest")["evicted_connections"]
        require(evicted_count == 0, f"the table has evicted {evicted_count} entries")
        adoption = cluster.run_local_command("host-0", "port", "list")[0]["adoption"]
        keepalive = build_tcp_frame(VM_ADDRESS, REMOTE_ADDRESS, 40000, 443, ACK, 1001, 5001, EGRESS)
        require(cluster.get_verdict("host-0", "guest", keepalive, EGRESS) == "forwarded", "the keepalive is dropped")
        cluster.call_api("PATCH", "/v1/vms/guest", {"mode": "enforce"})
        segment = build_tcp_frame(REMOTE_ADDRESS, VM_ADDRESS, 443, 40000, ACK, 5001, 1001)
        verdict = cluster.get_verdict("host-0", "guest", segment)
        return verdict != "forwarded", f"the peer's segment is {verdict}; adoption after the scans: {adoption}"


run_case(check_promise, has_bridge=True)
