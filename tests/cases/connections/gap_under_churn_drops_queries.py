#!/usr/bin/env python3
"""DNS and NTP keep working in a table with a gap, while a fleet block list and a group change ten times a second.

Trigger: a VM with 800 rules admits all UDP from its group, and may send anywhere. A crash loses its table (--late: its source dies while it
is staged). Each round changes the block list and the group, and the guest then sends new queries to a peer in neither.
Expected: they are forwarded, and a reply to a removed member is not. --control: the table has no gap.
"""

import sys
import time

from driver.addresses import REMOTE_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS, UDP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

ROUND_COUNT = 100


def create_gap(cluster, is_control):
    """Returns the VM's host."""
    if "--late" in sys.argv:
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.stop_nodes(*["host-0"] * (not is_control))
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        return "host-1"
    cluster.stop_nodes("host-0")
    cluster.clear_runtime_directories(*["host-0"] * (not is_control))
    cluster.start_nodes("host-0")
    return "host-0"


def find_violation():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:

        def set_member(address):
            cluster.call_api(
                "PUT", "/v1/vms/member", {"tenant": "acme", "policies": ["acme.peers"], "addresses": [address]}
            )

        cluster.call_api("PUT", "/v1/policies/acme.peers", {"rules": []})
        cluster.call_api("PUT", "/v1/address-sets/blocked", {"addresses": []})
        denials = [
            {"id": direction, "priority": 1, "direction": direction, "action": "deny", f"{side}_set": "blocked"}
            for direction, side in [("ingress", "source"), ("egress", "destination")]
        ]
        cluster.call_api("PUT", "/v1/policies/block-list", {"rules": denials})
        cluster.call_api("PUT", "/v1/fleet-policies", {"policies": ["block-list"]})
        rules = [{**build_rule(f"r{index}", 8000 + index), "protocol": "tcp"} for index in range(798)]
        rules.append({**build_rule("peers", "0-65535"), "source_group": "acme.peers"})
        cluster.create_vm("vm", "host-0", [*rules, EGRESS_RULE])
        host = create_gap(cluster, IS_CONTROL)
        is_open = lambda: send_packet(host, "vm", EGRESS, UDP, 999, 53, timeout=0.2) == "forwarded"
        require(wait_until(is_open, 20) is not None, "the gate did not open")
        for index in range(ROUND_COUNT):
            removed = [f"198.18.0.{index - 1}"] * (index > 0)
            cluster.call_api("PATCH", "/v1/address-sets/blocked", {"add": [f"198.18.0.{index}"], "remove": removed})
            set_member(f"10.7.0.{index}")
            verdicts = {send_packet(host, "vm", EGRESS, UDP, 40000 + index, port) for port in (53, 123)}
            if verdicts != {"forwarded"}:
                return [f"the queries of round {index} got {verdicts}"]
            time.sleep(0.1)
        set_member(REMOTE_ADDRESS)
        set_member("10.7.0.1")
        verdict = send_packet(host, "vm", EGRESS, UDP, 5000, 9)
        return [] if IS_CONTROL or verdict == "connection_revoked" else [f"a reply to a removed member got {verdict}"]


run_case(find_violation)
