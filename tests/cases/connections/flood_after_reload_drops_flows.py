#!/usr/bin/env python3
"""After a reload or a migration, a flood drops permitted outbound UDP flows, although no rule has ever changed.

Trigger: a VM admits UDP to port 5000 from 11.0.0.0/8 and 99.0.0.0/8, and may send anywhere. It has 100 connections when its
agent is reloaded. Its table of 4,096 then evicts about 1,000,000 inbound flows. The guest sends from port 5000 to 200 peers in
50.0.0.0/8, which no rule version has admitted.
Expected (P6; README: only if the evicted flows' rule is removed): all 200 are forwarded.
Got: some are dropped as `connection_revoked`.
--control: no reload. In place of the reload: --migrate, or --detach, which detaches a policy that has only a TCP rule.
"""

import sys

from driver.case import IS_CONTROL, run_case
from driver.cluster import Cluster
from driver.errors import require
from driver.floods import FLOOD_PORT, send_random_flows
from driver.frames import EGRESS, INGRESS
from driver.rules import EGRESS_RULE, build_rule

FLOOD_COUNT = 1_000_000


def check_case():
    with Cluster(relay_count=0, node_flags={"host": ["--max-connections", "4096"]}) as cluster:
        rules = [{**build_rule(f"clients-{octet}", FLOOD_PORT), "source": f"{octet}.0.0.0/8"} for octet in (11, 99)]
        cluster.create_vm("vm", "host-0", [*rules, EGRESS_RULE])
        cluster.call_api("PUT", "/v1/policies/acme.ssh", {"rules": [{**build_rule("ssh", 22), "protocol": "tcp"}]})
        cluster.call_api("PATCH", "/v1/vms/vm", {"policies": ["acme.vm", "acme.ssh"]})
        host = "host-0"
        require(set(send_random_flows(host, INGRESS, [11], 100)) == {"forwarded"}, "no flow opened")
        if IS_CONTROL:
            pass
        elif "--migrate" in sys.argv:
            host = "host-1"
            epoch = cluster.call_api("POST", "/v1/vms/vm/migration", {"target": host})["epoch"]
            cluster.call_api("POST", "/v1/vms/vm/migration/cutover", {"epoch": epoch})
        elif "--detach" in sys.argv:
            cluster.call_api("PATCH", "/v1/vms/vm", {"policies": ["acme.vm"]})
        else:
            cluster.run_command("local", "restart", "--data-directory", cluster.get_data_directory(host))
        cluster.wait_until_ready(timeout=40)
        require(set(send_random_flows(host, INGRESS, [11, 99], FLOOD_COUNT)) == {"forwarded"}, "the flood was dropped")
        verdicts = send_random_flows(host, EGRESS, [50], 200)
        return verdicts["forwarded"] < 200, f"the verdicts on 200 new outbound flows are {dict(verdicts)}"


run_case(check_case)
