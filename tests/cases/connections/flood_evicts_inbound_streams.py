"""A flood of unanswered SYNs evicts real inbound UDP streams.

Trigger: a UDP server has streams in 90% of its table, here of 4,096 entries. Unanswered SYNs then reach a permitted port.
Expected (docs/packets.md, Full table): "A flood thus displaces its own entries", as in release 0.2.
Got: the flood evicts streams until it has as many entries as the excess streams, and the server's datagrams in them are dropped.
--revoke: the VM may also send anywhere, so its datagrams reopen the streams, which then survive their rule's removal (Connections).
`--control` sends fewer SYNs than the table has free entries.
"""

import sys
import time

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, build_tcp_frame, build_udp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE, build_rule

MAX_CONNECTIONS, CLIENT_ADDRESS, CLIENT_PORTS = 4096, "198.18.0.1", range(10000, 13686)
HAS_REVOCATION = "--revoke" in sys.argv


def count_drops(packets):
    verdicts = PROBE_CLIENT.get_verdicts("host-0", "vm", packets, window_size=32)
    require("no_reply" not in verdicts, "host-0 did not answer a probe")
    return len(verdicts) - verdicts.count("forwarded")


def list_violations():
    role_flags = {"host": ["--max-connections", str(MAX_CONNECTIONS)]}
    with Cluster(relay_count=0, host_count=1, spare_store_count=0, node_flags=role_flags) as cluster:
        rules = [build_rule("quic", 443), build_rule("ssh", 22, protocol="tcp")]
        cluster.create_vm("vm", "host-0", rules + [EGRESS_RULE] * HAS_REVOCATION)
        requests = [(build_udp_frame(CLIENT_ADDRESS, VM_ADDRESS, port, 443), INGRESS) for port in CLIENT_PORTS]
        replies = [(build_udp_frame(VM_ADDRESS, CLIENT_ADDRESS, 443, port), EGRESS) for port in CLIENT_PORTS]
        for delay in (3, 0):
            require(count_drops(requests) + count_drops(replies) == 0, "a permitted exchange was dropped")
            time.sleep(delay)
        flood_ports = range(10000, 10300 if IS_CONTROL else 14000)
        count_drops((build_tcp_frame("203.0.113.9", VM_ADDRESS, port, 22), INGRESS) for port in flood_ports)
        lost_count = count_drops(replies)
        if HAS_REVOCATION:
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["quic"]})
            forwarded_count = len(requests) - count_drops(requests)
            return [f"{forwarded_count} revoked streams are forwarded"] if forwarded_count else []
        return [f"{len(flood_ports)} SYNs evicted {lost_count} of {len(replies)} streams"] if lost_count else []


run_case(list_violations)
