"""After a VM is recovered from a dead host, an edit of its egress rules cuts inbound UDP flows that its rules still permit.

Trigger: a host dies, and `place` recovers its VM elsewhere. The rebooted guest serves a new inbound UDP stream. The tenant then
    replaces the rule that allows all egress by one for TCP.
Expected (docs/promises.md, Connections): a tracked connection survives a rule change that still permits it.
Got: `connection_revoked` in both directions, until the entry expires 180 s later.
--control: the old host is alive during the cold move.
--staged: instead, the source's agent is stopped gracefully while the VM is staged, and started again after the cutover.
--expired-session: a rule change ends the dead host's session before the move. The bug does not occur then.
--wait: the stream opens 200 s after the move, when no entry of the old host can exist, and the edit comes 17 minutes after the move.
"""

import signal
import sys
import time

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, INGRESS, UDP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import read_clock, wait_until


def exchange_datagrams():
    return [send_packet("host-1", "vm", direction, UDP, 51820, 40000) for direction in (INGRESS, EGRESS)]


def move_vm(cluster, is_control):
    if "--staged" in sys.argv:
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.stop_nodes(*["host-0"] * (not is_control), signal_number=signal.SIGTERM)
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        cluster.start_nodes(*["host-0"] * (not is_control))
        return cluster.wait_until_ready(timeout=60)
    cluster.stop_nodes(*["host-0"] * (not is_control))
    if "--expired-session" in sys.argv:
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("dns", 53)]})
        require(
            wait_until(lambda: cluster.call_api("GET", "/v1/hosts/host-0")["state"] == "down", 30) is not None,
            "host-0 kept its session",
        )
    epoch = cluster.call_api("GET", "/v1/vms/vm")["epoch"]
    cluster.call_api("POST", "/v1/vms/vm/place", {"host": "host-1", "expected_epoch": epoch})


def find_violation():
    open_delay, edit_delay = (200, 1020) if "--wait" in sys.argv else (0, 3)
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        cluster.create_vm("vm", "host-0", [build_rule("vpn", 51820), EGRESS_RULE])
        move_vm(cluster, IS_CONTROL)
        move_time = read_clock()
        time.sleep(open_delay + 1)
        while read_clock() < move_time + edit_delay + 1:
            require(exchange_datagrams() == ["forwarded"] * 2, "the stream was dropped before the edit")
            time.sleep(1)
        cluster.call_api(
            "PATCH",
            "/v1/policies/acme.vm",
            {"remove": [EGRESS_RULE["id"]], "add": [{**EGRESS_RULE, "protocol": "tcp"}]},
        )
        verdicts, new_verdict = exchange_datagrams(), send_packet("host-1", "vm", INGRESS, UDP, 51820, 40001)
        return (
            [f"the permitted stream got {verdicts}, and a new flow of its rule got {new_verdict}"]
            if verdicts != ["forwarded"] * 2
            else []
        )


run_case(find_violation)
