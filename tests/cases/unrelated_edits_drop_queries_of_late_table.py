#!/usr/bin/env python3
"""After unrelated edits, a late table drops every outbound UDP query, although no rule was removed.

Trigger: a VM admits all UDP from 10.0.0.0/8, and may send anywhere. While it is staged, 32 edits each add a TCP `allow` rule.
The source's agent crashes, and the migration is cut over. The guest sends DNS queries to 203.0.113.9.
Expected (B7): they are forwarded, because no version has admitted that peer and none has revoked anything.
Got: `connection_revoked`, until the table arrives or for 180 s.
--control: 31 edits. --reload: the policy has 800 rules and gets one edit, and the staged target's agent is reloaded.
"""

import sys

from fault_driver import EGRESS, Cluster, build_rule, wait_until
from known_driver import require
from packet_driver import EGRESS_RULE, VERDICT_NAMES
from store_driver import run_case

HAS_RELOAD = "--reload" in sys.argv


def build_tcp_rule(port):
    return {**build_rule(f"tcp-{port}", port), "protocol": "tcp"}


def check_case(is_control):
    with Cluster(relay_count=0) as cluster:

        def send_query(vm_port):
            return VERDICT_NAMES[cluster.send_probe("host-1", "vm", vm_port, EGRESS, remote_port=53)[0]]

        rules = [{**build_rule("internal", "0-65535"), "source": "10.0.0.0/8"}, EGRESS_RULE]
        cluster.create_vm("vm", "host-0", rules + [build_tcp_rule(2000 + index) for index in range(798 * HAS_RELOAD)])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        for index in range((1 if HAS_RELOAD else 32) - is_control):
            cluster.call_api("PATCH", "/v1/policies/acme.vm", {"add": [build_tcp_rule(1000 + index)]})
        if HAS_RELOAD:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-1"))
        cluster.stop_nodes("host-0")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        require(wait_until(lambda: send_query(999) != "gate_closed", 20) is not None, "the gate did not open")
        verdicts = [send_query(port) for port in range(32768, 61000, 1412)]
        return set(verdicts) != {"forwarded"}, f"{verdicts.count('forwarded')} of 20 queries pass: {set(verdicts)}"


run_case(check_case)
