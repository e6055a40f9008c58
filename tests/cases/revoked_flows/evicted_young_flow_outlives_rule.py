#!/usr/bin/env python3
"""An inbound UDP flow that a flood evicts before it is a stream survives the removal of its ingress rule.

Trigger: a UDP server may send anywhere, and its table of 4,096 is otherwise empty. 100 peers each send a request, a SYN flood
to a permitted port fills the table, and the server then answers. The flood ends, and the flows become streams.
The UDP ingress rule is removed with 200. There is no migration and no restart.
Expected (Connections): the peers' packets are dropped from the acknowledgement on.
Got: the server's answers have reopened the flows as outbound ones, which the removal does not cut.
`--answered`: each flow has had one exchange before a flood of answered requests from other peers.
`--control` sends a flood that is smaller than the table.
"""

import sys
import time

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.floods import count_forwarded
from driver.frames import EGRESS, INGRESS, build_tcp_frame, build_udp_frame
from driver.rules import EGRESS_RULE, build_rule

MAX_CONNECTIONS = 4096
CLIENTS = [f"198.18.0.{index + 1}" for index in range(100)]
IS_ANSWERED = "--answered" in sys.argv


def build_flood(flow_count):
    for port in range(10000, 10000 + flow_count):
        if IS_ANSWERED:
            yield build_udp_frame("203.0.113.9", VM_ADDRESS, port, 443), INGRESS
            yield build_udp_frame(VM_ADDRESS, "203.0.113.9", 443, port), EGRESS
        else:
            yield build_tcp_frame("203.0.113.9", VM_ADDRESS, port, 22), INGRESS


def check_case():
    with Cluster(
        relay_count=0, host_count=1, node_flags={"host": ["--max-connections", str(MAX_CONNECTIONS)]}
    ) as cluster:
        rules = [build_rule("quic", 443), build_rule("ssh", 22, protocol="tcp"), EGRESS_RULE]
        cluster.create_vm("vm", "host-0", rules)
        requests = [(build_udp_frame(client, VM_ADDRESS, 10000, 443), INGRESS) for client in CLIENTS]
        replies = [(build_udp_frame(VM_ADDRESS, client, 443, 10000), EGRESS) for client in CLIENTS]
        opening = requests + replies * IS_ANSWERED
        require(count_forwarded(opening) == len(opening), "a permitted packet was dropped")
        count_forwarded(build_flood(1000 if IS_CONTROL else 4200))
        for delay in (2.5, 0):
            require(count_forwarded(replies + requests) == 2 * len(CLIENTS), "a permitted exchange was dropped")
            time.sleep(delay)
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["quic"]})
        request_count = count_forwarded(requests)
        return request_count > 0, f"{request_count} of {len(CLIENTS)} revoked flows are forwarded"


run_case(check_case)
