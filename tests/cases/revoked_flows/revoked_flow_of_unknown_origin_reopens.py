#!/usr/bin/env python3
"""A revoked UDP stream passes again after its eviction, if an earlier eviction has made its origin unknown.

Trigger: a SYN flood evicts some of 4,000 inbound streams, each on its own port, in a table of 4,096. The server reopens them. They stay
active for longer than a stream's timeout. The ingress rule is removed with 200, and all streams are cut. A second flood follows.
Expected (Connections, docs/packets.md): the streams stay cut.
Got: the eviction of a revoked entry with an unknown origin is not recorded, and the server's datagrams reopen it as outbound.
`--control` leaves out the first flood.
"""

import time

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.floods import count_forwarded, open_streams
from driver.frames import EGRESS, INGRESS, build_tcp_frame, build_udp_frame
from driver.rules import EGRESS_RULE, build_rule

MAX_CONNECTIONS, STREAM_COUNT = 4096, 4000
CLIENTS = [f"198.18.{index // 250}.{index % 250 + 1}" for index in range(STREAM_COUNT)]
STREAM_TIMEOUT_SECONDS = 5
AGENT_FLAGS = ["--max-connections", str(MAX_CONNECTIONS), "--udp-answered-timeout-seconds", str(STREAM_TIMEOUT_SECONDS)]
SSH_RULE = build_rule("ssh", 22, protocol="tcp")


def send_syns(count, source):
    count_forwarded((build_tcp_frame(source, VM_ADDRESS, 10000 + index, 22), INGRESS) for index in range(count))


def check_case():
    with Cluster(relay_count=0, host_count=1, node_flags={"host": AGENT_FLAGS}) as cluster:
        rule = build_rule("media", "20000-29999")
        cluster.create_vm("vm", "host-0", [rule, SSH_RULE, EGRESS_RULE])
        flows = [(client, 20000 + index) for index, client in enumerate(CLIENTS)]
        requests = [(build_udp_frame(client, VM_ADDRESS, 10000, port), INGRESS) for client, port in flows]
        replies = [(build_udp_frame(VM_ADDRESS, client, port, 10000), EGRESS) for client, port in flows]
        open_streams(requests, replies)
        if not IS_CONTROL:
            send_syns(4000, "203.0.113.8")
        for _ in range(STREAM_TIMEOUT_SECONDS + 2):
            count_forwarded(replies + requests)
            time.sleep(1)
        require(count_forwarded(replies + requests) == 2 * STREAM_COUNT, "a permitted packet was dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["media"]})
        require(count_forwarded(replies + requests) == 0, "the revocation did not cut the streams")
        send_syns(4000, "203.0.113.9")
        reply_count, request_count = count_forwarded(replies), count_forwarded(requests)
        return request_count > 0, f"{reply_count} replies and {request_count} requests of revoked streams are forwarded"


run_case(check_case)
