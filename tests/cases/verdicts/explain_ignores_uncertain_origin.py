"""`vm explain` says `forward` for a flow that the port drops, after a recovery from a dead host.

Trigger: host-0 dies, and the VM is placed on host-1. The guest opens a UDP flow that the rules would also let the peer open.
The ingress rule is removed, which cuts the flow, because its origin is uncertain (docs/packets.md, "A late table").
Expected (docs/packets.md): `vm explain` gives the port's verdict in both directions.
Got: "forward", with "the rules allow", while the port drops both directions as `connection_revoked`.
`--control` moves the VM while host-0 runs.
"""

from driver.addresses import REMOTE_ADDRESS, VM_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS
from driver.probes import FORWARDED
from driver.rules import build_rule

VM_PORT, REMOTE_PORT = 5000, 40000


def explain_packet(cluster, direction):
    endpoints = [(REMOTE_ADDRESS, REMOTE_PORT), (VM_ADDRESS, VM_PORT)]
    (source, source_port), (destination, destination_port) = endpoints if direction == INGRESS else endpoints[::-1]
    query = (
        f"direction={'ingress' if direction == INGRESS else 'egress'}&protocol=udp&source={source}"
        f"&destination={destination}&source_port={source_port}&destination_port={destination_port}"
    )
    return cluster.call_api("GET", f"/v1/vms/vm/explain?{query}")


def check_case():
    with Cluster(relay_count=0, lease_ms=2000) as cluster:
        outbound_rule = {"id": "outbound", "priority": 100, "direction": "egress", "action": "allow"}
        cluster.create_vm("vm", "host-0", [build_rule("service", VM_PORT), outbound_rule])
        epoch = cluster.call_api("GET", "/v1/vms/vm")["latest_epoch"]
        cluster.call_api("PATCH", "/v1/vms/vm", {"source_check": False})
        if not IS_CONTROL:
            cluster.stop_nodes("host-0")
        cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-1", "expected_epoch": epoch})
        require(cluster.send_probe("host-1", "vm", VM_PORT, EGRESS)[0] == FORWARDED, "host-1 dropped the first packet")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        mismatches = []
        for direction, name in [(INGRESS, "ingress"), (EGRESS, "egress")]:
            verdict = cluster.send_probe("host-1", "vm", VM_PORT, direction)[0]
            explanation = explain_packet(cluster, direction)
            if (explanation["verdict"] == "forward") != (verdict == FORWARDED):
                mismatches.append(
                    f"{name}: probe verdict {verdict}, explain {explanation['verdict']} ({explanation['reason']})"
                )
        return bool(mismatches), "; ".join(mismatches) or "explain agrees with the port in both directions"


run_case(check_case)
