#!/usr/bin/env python3
"""A saved rule version that lacks a large `deny` drops permitted outbound UDP flows, although no rule has changed.

Trigger: the VM admits UDP except from a set of 1,100 prefixes, and may send anywhere. Its migration's table is late, and the
target's agent is reloaded. The guest sends a query to a member of the set.
Expected (P6): the query is forwarded, because no version has ever admitted a flow from that peer.
Got: `connection_revoked`. The saved version has an empty set, so it seems to have admitted the peer.
--control: the set has 1,000 prefixes. --policy: an operator policy of 1,100 `deny` rules replaces the set.
--move: a second migration replaces the reload.
"""

import sys

from driver.addresses import REMOTE_ADDRESS
from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import FORWARDED, VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until

HAS_POLICY, IS_MOVED = "--policy" in sys.argv, "--move" in sys.argv


def list_addresses(count):
    return [REMOTE_ADDRESS] + [f"198.18.{index // 100}.{index % 100 * 2}" for index in range(count - 1)]


def check_case():
    with Cluster(relay_count=0, host_count=3) as cluster:

        def send_query(host, vm_port):
            return cluster.send_probe(host, "vm", vm_port, EGRESS, remote_port=53)[0]

        def migrate_vm(host, blocked_links):
            epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": host})["epoch"]
            cluster.block_links(blocked_links)
            cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
            require(wait_until(lambda: send_query(host, 999) == FORWARDED, 20) is not None, "the gate did not open")

        rules, deny_rule = [build_rule("media", "1024-65535"), EGRESS_RULE], build_rule("block", "0-65535", "deny", 1)
        if HAS_POLICY:
            addresses = list_addresses(100 if IS_CONTROL else 1100)
            deny_rules = [{**deny_rule, "id": f"blocked-source-{address}", "source": address} for address in addresses]
            cluster.call_api("PUT", "/v1/policies/blocklist", {"rules": deny_rules})
            cluster.create_vm("vm", "host-0", rules)
            cluster.call_api("PATCH", "/v1/vms/vm", {"operator_policies": ["blocklist"]})
        else:
            members = list_addresses(1000 if IS_CONTROL else 1100)
            cluster.call_api("PUT", "/v1/address-sets/acme.blocked", {"addresses": members})
            cluster.create_vm("vm", "host-0", [*rules, {**deny_rule, "source_set": "acme.blocked"}])
        require(not cluster.is_forwarded("host-0", "vm", 5000), "the peer is admitted")
        blocked_links = [("host-0", "host-1"), ("host-1", "host-0")]
        migrate_vm("host-1", blocked_links)
        require(send_query("host-1", 5001) == FORWARDED, "a query was dropped before the trigger")
        host = "host-2" if IS_MOVED else "host-1"
        if IS_MOVED:
            migrate_vm(host, blocked_links)
        else:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory(host))
        verdicts = [VERDICT_NAMES[send_query(host, port)] for port in range(6000, 6020)]
        return set(verdicts) != {"forwarded"}, f"{verdicts.count('forwarded')} of 20 queries pass: {set(verdicts)}"


run_case(check_case)
