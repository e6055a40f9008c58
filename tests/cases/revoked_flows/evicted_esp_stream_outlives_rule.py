"""An evicted inbound stream of a protocol other than UDP survives the removal of its ingress rule.

Trigger: as in full_table_of_streams_keeps_revoked_flow, with ESP (protocol 50) in place of UDP.
Expected (Connections): the peers' packets are dropped from the acknowledgement on.
Got: the guest's packets reopen the evicted streams as outbound flows, which the removal does not cut.
`--control` sends fewer SYNs than the table has free entries.
"""

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.floods import count_forwarded, open_streams, send_syns
from driver.frames import EGRESS, INGRESS, build_frame
from driver.rules import EGRESS_RULE, build_rule

MAX_CONNECTIONS, STREAM_COUNT = 4096, 4000
CLIENTS = [f"198.18.{index // 250}.{index % 250 + 1}" for index in range(STREAM_COUNT)]
SSH_RULE = build_rule("ssh", 22, protocol="tcp")


def check_case():
    with Cluster(
        relay_count=0, host_count=1, node_flags={"host": ["--max-connections", str(MAX_CONNECTIONS)]}
    ) as cluster:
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
