#!/usr/bin/env python3
"""A migration that is repeated after a restore replaces the running guest's table by the dead source's, and a revoked UDP flow resumes.

Trigger: a backup has the VM on its source. A migration is staged, the source's agent crashes, and the cutover succeeds. On the target the
    guest opens a TCP connection, and a peer opens a UDP flow whose rule is then removed. The store is restored, and the source's agent is
    back. The orchestrator repeats the lost staging and cutover, so that the store names the host on which the guest runs.
Expected (docs/promises.md, P5 and Connections; docs/packets.md, Gaps): the target keeps its table, or has a gap. The flow stays cut.
Got: the target discards its table for the source's stale one, which counts as complete. The guest's datagram opens an outbound entry,
    through which the revoked peer's datagrams pass. The TCP connection is lost.
--control: the VM is returned to the target by `vm place`.
"""

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, UDP
from driver.gaps import SERVICE_PORT, exchange_segments, is_table_complete, open_tcp_connection, place_vm, wait_for_gate
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule

SOURCE, TARGET, VM_PORT = "host-0", "host-1", 20000


def send_datagram(direction):
    return send_packet(TARGET, "vm", direction, UDP, SERVICE_PORT, 40000)


def list_violations():
    with Cluster(relay_count=2, witness_count=3, lease_ms=2000, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", SOURCE, [EGRESS_RULE])
        backup_file = cluster.take_backup("backup")
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": TARGET})["epoch"]
        cluster.stop_nodes(SOURCE)
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("service", SERVICE_PORT)]})
        open_tcp_connection(TARGET, VM_PORT)
        require({send_datagram(INGRESS), send_datagram(EGRESS)} == {"forwarded"}, "the permitted flow is dropped")
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["service"]})
        require("forwarded" not in {send_datagram(EGRESS), send_datagram(INGRESS)}, "the flow was not cut")
        cluster.restore_backup(backup_file)
        cluster.start_nodes(SOURCE)
        cluster.wait_until_ready(timeout=90)
        wait_for_gate(SOURCE)
        if IS_CONTROL:
            place_vm(cluster, "vm", TARGET)
        else:
            cluster.migrate_vm("vm", TARGET)
        verdicts = {"the guest's datagram": send_datagram(EGRESS), "the revoked peer's": send_datagram(INGRESS)}
        print(f"{verdicts}; is_complete: {is_table_complete(cluster)}; TCP: {exchange_segments(TARGET, VM_PORT)}")
        return [f"the revoked flow has resumed: {verdicts}"] if "forwarded" in verdicts.values() else []


run_case(list_violations)
