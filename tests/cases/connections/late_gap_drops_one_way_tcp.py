#!/usr/bin/env python3
"""A late table drops TCP connections of which the port sees one direction, as with direct server return.

Trigger: a VM has only an `allow-stateless` egress rule. Its source dies while it is staged, and after the cutover an unrelated UDP rule is added.
Expected: its SYN-ACK is forwarded, since no rule has ever allowed inbound TCP. Got: it is dropped. --control: the source hands its table off.
--remove-tcp-rule: the change removes a rule that allows inbound TCP to another port. --attach: it attaches an empty policy.
--before-cutover: the change comes between the source's death and the cutover.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import ACK, EGRESS, TCP
from driver.probes import send_packet
from driver.rules import EGRESS_RULE, build_rule

SYN = 2
IS_BEFORE_CUTOVER = "--before-cutover" in sys.argv


def change_rules(cluster):
    if "--remove-tcp-rule" in sys.argv:
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"remove": ["unrelated"]})
    elif "--attach" in sys.argv:
        cluster.call_api("PUT", "/v1/policies/acme.empty", {"rules": []})
        cluster.call_api("PATCH", "/v1/vms/vm", {"policies": ["acme.vm", "acme.empty"]})
    else:
        cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_rule("unrelated", 9)]})


def find_violation():
    with Cluster(relay_count=2, witness_count=3, has_runtime_directories=True) as cluster:
        send_answer = lambda port: send_packet("host-1", "vm", EGRESS, TCP, 80, port, SYN | ACK)
        tcp_rules = [{**build_rule("unrelated", 9), "protocol": "tcp"}] * ("--remove-tcp-rule" in sys.argv)
        cluster.create_vm("vm", "host-0", [{**EGRESS_RULE, "action": "allow-stateless"}, *tcp_rules])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        cluster.stop_nodes(*["host-0"] * (not IS_CONTROL))
        if IS_BEFORE_CUTOVER:
            change_rules(cluster)
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        if not IS_BEFORE_CUTOVER:
            require(send_answer(40000) == "forwarded", "the segment was dropped before the change")
            change_rules(cluster)
        verdict = send_answer(40001)
        return [] if verdict == "forwarded" else [f"the segment got {verdict}"]


run_case(find_violation)
