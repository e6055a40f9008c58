"""After the eviction of one stream, the VM cannot open permitted UDP flows from that port, and `vm explain` says that it can.

Trigger: a UDP server admits 198.18.0.0/16 on port 443, may send anywhere, and has streams in 98% of its table. 200 SYNs reach a
permitted port. The VM sends from port 443 to a peer that no ingress rule has ever admitted. No rule changes.
Expected (P6, docs/packets.md): the datagram is forwarded, or at least `vm explain` gives the port's verdict.
Got: it is dropped as `connection_revoked`, while `vm explain` says forward.
`--control` sends fewer SYNs than the table has free entries.
"""

import time

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, build_tcp_frame, build_udp_frame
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
        rule = build_rule("quic", 443, source="198.18.0.0/16")
        cluster.create_vm("vm", "host-0", [rule, SSH_RULE, EGRESS_RULE])
        requests = [(build_udp_frame(client, VM_ADDRESS, 10000, 443), INGRESS) for client in CLIENTS]
        replies = [(build_udp_frame(VM_ADDRESS, client, 443, 10000), EGRESS) for client in CLIENTS]
        open_streams(requests, replies)
        send_syns(50 if IS_CONTROL else 200)
        packet = (build_udp_frame(VM_ADDRESS, "192.0.2.77", 443, 3478), EGRESS)
        (verdict,) = PROBE_CLIENT.get_verdicts("host-0", "vm", [packet])
        arguments = "--direction egress --protocol udp --source-port 443 --destination 192.0.2.77 --destination-port 3478".split()
        arguments += ["--source", VM_ADDRESS]
        explanation = cluster.run_client("vm", "explain", "vm", *arguments, check=False)
        return verdict != "forwarded", f"the port: {verdict}; vm explain: {explanation.stdout + explanation.stderr!r}"


run_case(check_case)
