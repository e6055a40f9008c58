"""After the eviction of one stream, the VM cannot open permitted UDP flows from that port, and `vm explain` says that it can.

Trigger: a UDP server admits 198.18.0.0/16 on port 443, may send anywhere, and has streams in 98% of its table. 200 SYNs reach a
permitted port. The VM sends from port 443 to a peer that no ingress rule has ever admitted. No rule changes.
Expected (P6, docs/packets.md): the datagram is forwarded, or at least `vm explain` gives the port's verdict.
Got: it is dropped as `connection_revoked`, while `vm explain` says forward.
`--control` sends fewer SYNs than the table has free entries.
"""

from driver.addresses import VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.floods import open_streams, send_syns
from driver.frames import EGRESS, INGRESS, build_udp_frame
from driver.probes import PROBE_CLIENT
from driver.rules import EGRESS_RULE, build_rule

MAX_CONNECTIONS, STREAM_COUNT = 4096, 4000
CLIENTS = [f"198.18.{index // 250}.{index % 250 + 1}" for index in range(STREAM_COUNT)]
SSH_RULE = build_rule("ssh", 22, protocol="tcp")


def check_case():
    with Cluster(
        relay_count=0, host_count=1, node_flags={"host": ["--max-connections", str(MAX_CONNECTIONS)]}
    ) as cluster:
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
