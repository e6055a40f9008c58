#!/usr/bin/env python3
"""After unrelated edits, a late table drops every outbound UDP query, although no rule was removed.

Trigger: a VM admits all UDP from 10.0.0.0/8, and may send anywhere. While it is staged, 32 edits each add a TCP `allow` rule.
The source's agent crashes, and the migration is cut over. The guest sends DNS queries to 203.0.113.9.
Expected (P6): they are forwarded, because no version has admitted that peer and none has revoked anything.
Got: `connection_revoked`, until the table arrives or for 180 s.
--control: 31 edits. --reload: the policy has 800 rules and gets one edit, and the staged target's agent is reloaded.
--grants: each edit adds a UDP rule, and a member to a set that a UDP rule admits. --revocation: the first edit also removes a
UDP rule for port 5000, under which a flow was opened; with --blocked-link, the target has no copy of that flow.
--restart: as --reload, but the target is stopped during the edit.
"""

import signal
import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED, VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

HAS_RELOAD, HAS_RESTART = "--reload" in sys.argv, "--restart" in sys.argv
IS_LARGE = HAS_RELOAD or HAS_RESTART


def build_tcp_rule(port):
    return {**build_rule(f"tcp-{port}", port), "protocol": "tcp"}


def check_case():
    with Cluster(relay_count=0) as cluster:

        def send_query(vm_port):
            return VERDICT_NAMES[cluster.send_probe("host-1", "vm", vm_port, EGRESS, remote_port=53)[0]]

        rules = [{**build_rule("internal", "0-65535"), "source": "10.0.0.0/8"}, EGRESS_RULE]
        if "--grants" in sys.argv:
            cluster.call_api("PUT", "/v1/address-sets/acme.peers", {"addresses": []})
            rules.append({**build_rule("peers", "0-65535"), "source_set": "acme.peers"})
        if "--revocation" in sys.argv:
            rules.append(build_rule("service", 5000))
        cluster.create_vm("vm", "host-0", rules + [build_tcp_rule(2000 + index) for index in range(798 * IS_LARGE)])
        epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": "host-1"})["epoch"]
        if "--blocked-link" in sys.argv:
            cluster.block_links([("host-0", "host-1"), ("host-1", "host-0")])
        if "--revocation" in sys.argv:
            require(cluster.is_forwarded("host-0", "vm", 5000), "no flow opened")
        if HAS_RESTART:
            cluster.stop_nodes("host-1", signal_number=signal.SIGTERM)
        for index in range((1 if IS_LARGE else 32) - IS_CONTROL):
            patch = {"add": [build_tcp_rule(1000 + index)]}
            if "--grants" in sys.argv:
                patch = {"add": [build_rule(f"udp-{index}", 1000 + index)]}
                cluster.call_api("PATCH", "/v1/address-sets/acme.peers", {"add": [f"198.18.0.{2 * index}"]})
            if "--revocation" in sys.argv and index == 0:
                patch["remove"] = ["service"]
            cluster.call_api("PATCH", "/v1/policies/acme.vm", patch)
        if HAS_RESTART:
            cluster.start_nodes("host-1")
            cluster.wait_until_ready(timeout=40)
        if HAS_RELOAD:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory("host-1"))
        cluster.stop_nodes("host-0")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        require(wait_until(lambda: send_query(999) != "gate_closed", 20) is not None, "the gate did not open")
        verdicts = [send_query(port) for port in range(32768, 61000, 1412)]
        if "--revocation" in sys.argv and cluster.send_probe("host-1", "vm", 5000, EGRESS)[0] == FORWARDED:
            return True, "host-1 forwards a reply from the revoked port"
        return set(verdicts) != {"forwarded"}, f"{verdicts.count('forwarded')} of 20 queries pass: {set(verdicts)}"


run_case(check_case)
