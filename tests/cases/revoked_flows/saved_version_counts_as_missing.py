#!/usr/bin/env python3
"""A version that a late table has saved counts as missing if its VM has over 64 policies and sets.

Trigger: a VM with 70 sets admits all UDP from the members of one of them. Its source's agent crashes, and the migration is cut
over. No rule changes before that. One member is then removed from the set, and the target's agent is reloaded.
Expected (P6): DNS queries to a peer that no version has admitted are forwarded, as the table has every version.
Got: `connection_revoked`, for up to 180 s after the cutover.
--control: 60 sets. --migrate: the VM migrates to a third host in place of the reload.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.frames import EGRESS
from driver.probes import VERDICT_NAMES
from driver.rules import EGRESS_RULE, build_rule
from driver.waiting import wait_until


def check_case():
    with Cluster(relay_count=0, host_count=3) as cluster:

        def send_query(host, vm_port):
            return VERDICT_NAMES[cluster.send_probe(host, "vm", vm_port, EGRESS, remote_port=53)[0]]

        def stage_vm(host):
            return {"epoch": cluster.call_api("POST", "/v1/vms/vm/migration", {"target": host})["epoch"]}

        rules = [EGRESS_RULE, {**build_rule("peers", "0-65535"), "source_set": "acme.s0"}]
        for index in range(60 if IS_CONTROL else 70):
            cluster.call_api("PUT", f"/v1/address-sets/acme.s{index}", {"addresses": [f"198.18.0.{index}"]})
            rules.append({**build_rule(f"s{index}", 22), "protocol": "tcp", "source_set": f"acme.s{index}"})
        cluster.create_vm("vm", "host-0", rules)
        host, body = "host-1", stage_vm("host-1")
        cluster.stop_nodes("host-0")
        cluster.call_api("POST", "/v1/vms/vm/migration/cutover", body)
        cluster.call_api("PATCH", "/v1/address-sets/acme.s0", {"remove": ["198.18.0.0"]})
        require(send_query(host, 61001) == "forwarded", "a query was dropped before the reload")
        if "--migrate" in sys.argv:
            host = "host-2"
            cluster.call_api("POST", "/v1/vms/vm/migration/cutover", stage_vm(host))
        else:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory(host))
        require(wait_until(lambda: send_query(host, 61002) != "gate_closed", 20) is not None, "the gate did not open")
        verdicts = [send_query(host, port) for port in range(32768, 61000, 1412)]
        return set(verdicts) != {"forwarded"}, f"{verdicts.count('forwarded')} of 20 queries pass: {set(verdicts)}"


run_case(check_case)
