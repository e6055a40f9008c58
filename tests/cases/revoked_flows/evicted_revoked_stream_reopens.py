"""A revoked inbound UDP stream passes again once a full table has evicted its entry.

Trigger: a UDP server that may send anywhere has 1,000 streams and 3,000 TCP connections in a table of 4,096. The UDP ingress rule is removed with 200, and the
streams are cut. 200 SYNs reach a permitted port, and the server sends on each stream.
Expected (Connections, docs/packets.md): the streams stay cut.
Got: the SYNs replace revoked entries, whose ports are not remembered, and the server's datagrams reopen them as outbound flows.
`--control` sends fewer SYNs than the table has free entries.
"""

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.floods import count_forwarded, open_streams, send_syns
from driver.frames import EGRESS, INGRESS, build_handshake, build_udp_frame
from driver.rules import EGRESS_RULE, build_rule

MAX_CONNECTIONS, STREAM_COUNT = 4096, 4000
CLIENTS = [f"198.18.{index // 250}.{index % 250 + 1}" for index in range(STREAM_COUNT)]
SSH_RULE = build_rule("ssh", 22, protocol="tcp")


def check_case():
    with Cluster(
        relay_count=0, host_count=1, node_flags={"host": ["--max-connections", str(MAX_CONNECTIONS)]}
    ) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("quic", 443), SSH_RULE, EGRESS_RULE])
        requests = [(build_udp_frame(client, VM_ADDRESS, 10000, 443), INGRESS) for client in CLIENTS[:1000]]
        replies = [(build_udp_frame(VM_ADDRESS, client, 443, 10000), EGRESS) for client in CLIENTS[:1000]]
        open_streams(requests, replies)
        for port in range(20000, 23000):
            require(
                count_forwarded(build_handshake("203.0.113.8", VM_ADDRESS, port, 22, INGRESS)) == 3,
                "a handshake failed",
            )
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["quic"]})
        require(count_forwarded(replies + requests) == 0, "the revocation did not cut the streams")
        send_syns(50 if IS_CONTROL else 200)
        reply_count, request_count = count_forwarded(replies), count_forwarded(requests)
        return request_count > 0, f"{reply_count} replies and {request_count} requests of revoked streams are forwarded"


run_case(check_case)
