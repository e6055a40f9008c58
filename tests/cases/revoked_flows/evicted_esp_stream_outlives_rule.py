"""An evicted inbound stream of a protocol other than UDP survives the removal of its ingress rule.

Trigger: as in full_table_of_streams_keeps_revoked_flow, with ESP (protocol 50) in place of UDP.
Expected (Connections): the peers' packets are dropped from the acknowledgement on.
Got: the guest's packets reopen the evicted streams as outbound flows, which the removal does not cut.
`--control` sends fewer SYNs than the table has free entries.
"""

import time

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, build_frame, build_tcp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE, build_rule

MAX_CONNECTIONS, STREAM_COUNT = 4096, 4000
CLIENTS = [f"198.18.{index // 250}.{index % 250 + 1}" for index in range(STREAM_COUNT)]
SSH_RULE = build_rule("ssh", 22, protocol="tcp")


class SmallTableCluster(Cluster):
    def build_command(self, node):
        flags = ["--max-connections", str(MAX_CONNECTIONS)] if node.startswith("host") else []
        return super().build_command(node) + flags


def count_forwarded(packets):
    verdicts = PROBE_CLIENT.get_verdicts("host-0", "vm", packets, window_size=32)
    require("no_reply" not in verdicts, "host-0 did not answer a probe")
    return verdicts.count("forwarded")


def open_streams(requests, replies):
    for delay in (3, 0):
        require(count_forwarded(requests + replies) == 2 * len(requests), "a permitted exchange was dropped")
        time.sleep(delay)


def send_syns(count):
    count_forwarded((build_tcp_frame("203.0.113.9", VM_ADDRESS, 10000 + index, 22), INGRESS) for index in range(count))


def check_case():
    with SmallTableCluster(relay_count=0, host_count=1) as cluster:
        rule = {"id": "esp", "priority": 10, "direction": "ingress", "action": "allow", "protocol": 50}
        cluster.create_vm("vm", "host-0", [rule, SSH_RULE, EGRESS_RULE])
        requests = [(build_frame(client, VM_ADDRESS, 50, bytes(range(32))), INGRESS) for client in CLIENTS]
        replies = [(build_frame(VM_ADDRESS, client, 50, bytes(range(32))), EGRESS) for client in CLIENTS]
        open_streams(requests, replies)
        send_syns(50 if IS_CONTROL else 4000)
        require(count_forwarded(replies) == STREAM_COUNT, "a permitted packet of the guest was dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["esp"]})
        request_count = count_forwarded(requests)
        return request_count > 0, f"{request_count} revoked streams are forwarded"


run_case(check_case)
